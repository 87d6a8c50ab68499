# Check of the holders' draw counter

By a model that did not write [the changes](check-of-grants-and-nonces.md). It found that [a full disk started call turns](../bugs/full-disk-started-call-turns.md).
