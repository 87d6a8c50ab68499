# A plug-in whose import extends the search path counted as not installed

**Found by** an independent test of the fixes to the budgets, by a model. A trainer imported a module on `PYTHONPATH`, which added the directory of its next import to `sys.path`. 0.5.0 ran it, and now the sites refused it.

**Cause.** [The check of the installation](import-error-revealed-record.md) stopped only at a module in the plug-in's own directories.

**Fix.** It goes on only after padsum, the standard library and the libraries of padsum's extras. Stopping at those too would hide the usual missing dependency, after `import numpy`.

The first fix went on after every package in `site-packages`, and so still refused a site that had installed that module.

**Cost.** In a private job, a module that is missing after any other package shows only at the site, and in the noised failure signal.

**Test.** `test_module_on_the_search_path_may_extend_it`.
