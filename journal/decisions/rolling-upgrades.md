# Upgrades without a common day

No two releases up to 0.4.0 worked together. In a trial with 13 hospitals, rounds stopped at the second upgraded coordinator, and resumed at the eleventh hospital.

What existed: hashes and signatures of entries, rosters and jobs already covered stored bytes. But unknown fields were handled by accident.
Log bodies and rosters refused all of them. Messages and operators' requests ignored all. A plan dropped them, and then had another hash.
**A signed job statement ignored them too**, so a site could have consented to a job whose new field it could not see.

| Question | Option | Verdict |
|---|---|---|
| How a reader tells an advisory field | A prefix in its name | msgspec can only drop or refuse unknown fields, so every message would be decoded twice |
| | One map, `advisory`, in a common base struct | Chosen. A reader keeps it like any field, so hashes of entries and plans stay equal. When unset, it adds no byte |
| Where the cluster version is committed | A log entry of its own | Key servers and aggregators do not read the log, and a lying leader could raise it |
| | The roster | Chosen. It is signed, committed, sent to every node and never falls. The commit needs the authority, once per feature release |
| How nodes report what they can read | The high byte of each record header | It does not pass through an aggregator |
| | `Hello`, `LinkOpened` and the key server's health | Chosen |
| A generic check that no gated field is written early | Walk each message before it is sent | It would cost CPU on every update, and this release has no gated field. Readers refuse such a field instead |

Replies to operators, reports on key and budget, and the links to aggregators still ignore unknown fields, since readers only display them or plan with them.
A model has its own `format_version`, and its digest exposes a dropped field.

`tests/cluster/test_rolling_upgrade.py` patches a copy of the source into a next release. That adds advisory values to every message, request, plan and entry, and one gated field to `RoundSaved`.
18 nodes upgrade one by one while a job runs, and both builds lead. No round is abandoned and no message refused. The old build backs up the mixed log.
