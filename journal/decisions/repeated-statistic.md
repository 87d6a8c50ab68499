# A lost feature statistic comes from the sites' models, or from the same sum

## Problem

The statistic is [released once](feature-statistic.md), because two sums whose lists differ by one site reveal its case mix. So [an outage or a restore](../bugs/lost-feature-statistic.md) lost it for good,
and whitening is worth 0.07 of AUC at 14 labels.

## Options

The rejected ones were reasoned, not built.

| Option | Verdict |
|---|---|
| Holders keep the pads of a closed release | Pads would outlive their lifetime, and be on disk after a restart. It does not help after a restore. |
| The same list with new noise | Each repeat averages the noise down, and liars can ask for any number. |
| The same noise for any list | The difference of two lists is one site's values, with only its share of the noise. |
| The same noise and list, under the later job's quorum | A smaller cohort has a smaller quorum, which the sites that missed the first `Close` could fill for another list. |
| **The same integers and list, under the first plan's quorum** | Chosen. It is a late confirmation of that plan ([proof](../../docs/privacy-proofs.md#repeating-the-feature-statistic)). It needs every listed site. |
| **The result, from the sites' stored models** | Chosen first, where it exists. It needs only T + 1 sites, no key and no budget, and also covers a statistic of release 0.5.0. |

The earlier decision rejected "the same noise and the same list" because one dropout blocks the list for good. That holds for it as the only rule. Here a round that is lost before its `Close` is still repeated with a new list,
so the fixed list applies only where nothing was possible before.

## Details

- **A site stores its integers before it uploads,** not when it confirms. A listed site may crash before the `Close`, and the repeat needs it too.
- **The repeat is part of the model,** by a change of the job that the leader commits. A later job may have another epsilon and another size, so its own encoding and length do not fit the stored integers.
  A field in the plan would have needed a second task per model. The plan's model digest now binds all contributors to one release.
- **The leader learns of releases only from the sites,** since a restored log has none. It takes one only if all of its listed sites report an upload for it, so one liar cannot name a release that never was.
- **A new release goes before a repeat** while three quarters of the sites have confirmed none. It needs no particular site.
- **A repeat is charged like a new statistic.** The log may have lost the first round's cost, and "every closed round is charged" stays true. A job that reuses a statistic leaves as much unspent, so no accuracy is lost.

## A spoiled upload, or a site that is gone

**An accident is now caught at the site.** It applies the leader's test of a sum to its own integers before it stores them, and otherwise computes again. Damage after that is not in the stored integers, which a repeat sends.
In 80 honest uploads with 8 to 512 features, 3 or 14,000 patients and four settings of privacy, the highest ratio to the bound was 0.975. `test_site_withholds_an_upload_that_would_spoil_the_statistic` shows the fix.

**A second sum cannot help a small federation.** Let the first sum S have the list L, and let site g be gone or have sent known garbage. No site can rule out that S was unmasked.
A second sum S' over L' gives S - S', the sum over the sites on only one list. It is as safe as a first release only if that has 10 honest sites, and so has L'.
Without new members, that needs 20 honest sites on L. New noise and a new charge protect the patients, but not the case mix of g, which S - S' has with only 1.4 times the noise.
If g sends correct values instead of its garbage, S - S' is exactly that site's.

**Two equal histories.** In the first, the holders' responses for S are lost with the coordinators, and g then leaves. In the second, lying coordinators keep S, claim the outage, and cut g off.
Every other site has sent and received the same bytes. For garbage, the second history has an honest g and a leader that publishes a falsified sum, which no site can tell from the real one.
So whatever a design releases in the first history, it releases in the second, where the liars have S. With b honest sites that only L' has, the two bounds of 10 need 20 - b honest sites in the cohort.
If L had the whole roster, b is 0, and no design gives a roster of fewer than 20 + T sites a second sum. L omits at most a quarter, so none ever does below 16 sites.
The tests had expected a statistic with 13 sites, which is a leak. They now require none there, and are expected failures with 26.

| Option | Verdict |
|---|---|
| Other patients at each site | The case mixes are the same, and still cancel. |
| Secret random weights per site | S - S' then covers about half of the sites, but only on average, so the bound of 5 sites is lost. |
| Holders attest that they have never responded | Safe, but it covers only an outage between the confirmations and the first responses, and needs a durable write before each response. |
| Any list that omits 10 + T sites of L | Unsafe: two disjoint such lists and S can together isolate one site. |
| A fixed group of 10 + T sites of L never uploads again, and the others form a new cohort | Not built, and unsafe as stated: see below. |

**The fixed group** G first appeared safe for rosters of about 30 or more. But S - S' is then the sum over G, and with 40 sites only 25 of L must have confirmed S.
Liars can withhold the `Close` from the 14 of G. Those have confirmed nothing, so another cohort of G and one further site can release a sum, which isolates that site.
A safe form needs a margin of confirmations in G and in the rest, so quorums that the lost round may not have reached. It also needs a second kind of release in plans, models and `statistics.json`.
And it does not stop a site that sends garbage on purpose: the sum hides which one did, so it is outside G in about two cases of three, and spoils S' too. That needs a proof of each upload's norm, which the masking has no means for.

## Wrong guesses

The statistic was first to be a field of `Status`. An aggregator takes 256 KiB per message outside a round, and the statistic of 16,384 features has 8.5 MB, so it goes in parts.

A job that waits for another one's release was not polled when the sites confirmed that. With their old weight it could have planned a new release, whose uploads replace the stored integers of the sites that had missed the `Close`. A confirmation now wakes all jobs.
