# An import into an existing directory was readable by every user

An independent test of the researcher's tools, by a model, imported into a directory of mode 0755, as a mount point has. Only a new directory
was made owner-only, and the arrays of images and labels had the default mode.

Every array is now created with mode 0600. An existing directory also becomes owner-only, unless it holds other files or is sticky: an
import as root into `/tmp` or a home directory must not lock its other users out. Data sets that were imported earlier keep their modes.
Test: `test_import_into_an_existing_directory_is_owner_only`.
