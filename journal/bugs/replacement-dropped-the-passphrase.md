# A replaced authority lost its passphrase

**Found by** an independent test of the operator's tools, by a model. After an encrypted `signing.key` was truncated, `authority replace` wrote three plain private keys, and said nothing.

**Cause.** The default "encrypt if the former keys were" parsed that file, and took any error for "no". But a damaged file is the very reason for this command.

**Fix.** Any of the three key files that starts in the encrypted form counts. If none shows its form, a configured passphrase file does. The command says so whenever the new keys are plain.

**Test.** `test_replacement_of_damaged_keys_keeps_the_passphrase`.
