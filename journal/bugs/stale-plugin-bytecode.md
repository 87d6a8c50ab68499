# An edited plug-in ran its cached bytecode

**Found** by an independent test of the clients, by a model: a script that rewrote one digit of a plug-in between two simulations trained the same code twice.

**Cause.** Python accepts cached bytecode if the source's size and its modification time in whole seconds are unchanged.

**Fix.** A plug-in's process compiles all modules from source, except installed ones. Switching off only the writing of bytecode would not do, since the caller's own import writes it too.

**Cost.** The compilation of the plug-in's own files at each start.

**Test.** `test_edit_that_keeps_the_size_and_the_modification_time_is_imported`.
