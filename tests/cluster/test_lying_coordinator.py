"""Real hospital and key server processes against a coordinator that lies. After each test, the rank test covers every
upload and response that the coordinator has obtained."""

import asyncio
import itertools

import msgspec
import pytest
import pytest_asyncio
from msgspec import UNSET
from msgspec.structs import replace

from padsum.config.federation import parse_federation
from padsum.config.nodes import load_coordinator_config, load_hospital_config
from padsum.events import AuditRecord, MessageRefused
from padsum.launcher.cluster import LocalCluster, list_daemon_names
from padsum.masking.layout import build_scheme
from padsum.masking.policy import Policy
from padsum.protocol.assignments import MemberAssignment, build_nonce_tree
from padsum.protocol.hospital.checks import compute_list_digest
from padsum.protocol.macs import Authenticator, get_mac
from padsum.protocol.manifests import authenticate_manifest
from padsum.protocol.round_messages import Acknowledge, Decline, Open, Reject, Response, Unmask
from tests.support.cluster import build_federation_table
from tests.support.lying_coordinator import LyingCoordinator
from tests.support.waiting import wait_until_async

ALL_IDS = tuple(range(14))
COLLUDER_IDS = (0, 1)
HONEST_IDS = ALL_IDS[2:]
VICTIM_ID = 5
WITHOUT_VICTIM_IDS = tuple(key for key in ALL_IDS if key != VICTIM_ID)

pytestmark = pytest.mark.asyncio(loop_scope="module")
both_schemes = pytest.mark.parametrize("scheme", ["striped", "graph"])


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    directory = tmp_path_factory.mktemp("lying")
    table = build_federation_table(directory, {"hospital_count": len(ALL_IDS), "policy": {"collusion_threshold": 2}})
    with LocalCluster(directory / "federation") as cluster:
        cluster.provision_federation(parse_federation(table, "test federation"))
        cluster.start([name for name in list_daemon_names(cluster.directory) if not name.startswith("coordinator")])
        yield cluster


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def running_coordinator(sites):
    coordinator = LyingCoordinator(load_coordinator_config(sites.directory / "coordinator-0"))
    server = asyncio.create_task(coordinator.serve())
    yield coordinator
    server.cancel()


@pytest_asyncio.fixture(loop_scope="module")
async def coordinator(running_coordinator):
    await running_coordinator.start_round()
    first_round_id = running_coordinator.round_id
    yield running_coordinator
    # Hospitals answer in order, so their next Status follows everything that they will send for this test.
    await running_coordinator.start_round()
    view, revealed_lists = running_coordinator.build_view(first_round_id)
    if view is not None:
        for colluder_ids in [COLLUDER_IDS, *itertools.islice(itertools.combinations(ALL_IDS, 2), 7, None, 9)]:
            assert view.count_leaked_symbols(colluder_ids, revealed_lists) == 0
    assert all(len(listed) >= running_coordinator.config.policy.min_participants for listed in revealed_lists)


def read_refusals(sites, hospital_id):
    directory = load_hospital_config(sites.directory / f"hospital-{hospital_id}").audit_directory
    lines = [line for path in sorted(directory.iterdir()) for line in path.read_bytes().split(b"\n")[:-1]]
    events = (msgspec.json.decode(line, type=AuditRecord).event for line in lines)
    return [event for event in events if isinstance(event, MessageRefused)]


async def expect_refusals(coordinator, sites, hospital_ids, expected_reason):
    """Each hospital must decline, and give the reason in its audit log and in its log."""
    for hospital_id, decline in (await coordinator.receive(hospital_ids, Decline)).items():
        assert expected_reason in decline.reason
        assert MessageRefused("coordinator-0", coordinator.round_id, decline.reason) in read_refusals(
            sites, hospital_id
        )
        assert expected_reason in (sites.directory / "logs" / f"hospital-{hospital_id}.log").read_text()


async def expect_invalid_parts(coordinator, sites, holder_ids, sender_ids):
    """Each holder must report the senders, and give the reason in its audit log."""
    for holder_id, acknowledgement in (await coordinator.receive(holder_ids, Acknowledge)).items():
        assert set(acknowledgement.corrupt_ids) == set(sender_ids)
        assert set(acknowledgement.verified_ids).isdisjoint(sender_ids)
        reason = f"the manifest MAC is invalid for hospital_ids={sorted(sender_ids)}"
        assert read_refusals(sites, holder_id)[-1] == MessageRefused("leader", coordinator.round_id, reason)


async def expect_rejections(coordinator, holder_ids, sender_ids):
    for holder_id, rejection in (await coordinator.receive(holder_ids, Reject)).items():
        assert set(rejection.sender_ids) == set(sender_ids)
        assert not coordinator.received[coordinator.round_id, holder_id, Response]


def load_authenticator(sites, hospital_id, plan, claimed_id=None):
    config = load_hospital_config(sites.directory / f"hospital-{hospital_id}")
    claimed_id = hospital_id if claimed_id is None else claimed_id
    return Authenticator(claimed_id, config.load_signer(), config.roster, plan.plan_hash)


def forge_manifest(sites, plan, manifest):
    """Return `manifest` with MACs from the key of colluder 0."""
    authenticator = load_authenticator(sites, 0, plan, manifest.sender_id)
    return authenticate_manifest(manifest, build_scheme(plan.layout, plan.task, plan.policy), authenticator)


def confirm_as_colluders(sites, plan, participant_ids, upload_ids):
    digest = compute_list_digest(participant_ids, upload_ids)
    authenticators = {key: load_authenticator(sites, key, plan) for key in COLLUDER_IDS}
    return {
        key: b"".join(authenticator.create_mac("list", holder_id, digest) for holder_id in plan.layout.holder_ids)
        for key, authenticator in authenticators.items()
    }


@both_schemes
async def test_honest_round_reveals_the_sum(coordinator, scheme):
    plan = coordinator.create_plan(scheme)
    await coordinator.distribute_pads(plan)
    coordinator.send_confirmations(ALL_IDS, plan, await coordinator.collect_confirmations(ALL_IDS, plan, ALL_IDS))
    await coordinator.receive(ALL_IDS, Response)
    view, _ = coordinator.build_view(plan.round_id)
    assert view.count_visible_symbols(COLLUDER_IDS) > 0


@both_schemes
@pytest.mark.parametrize("first_count", [6, 7])
async def test_split_lists_unmask_at_most_one_list(coordinator, sites, scheme, first_count):
    """The colluders confirm both lists. With 14 holders and T = 2, a list needs 9 confirmations."""
    plan = coordinator.create_plan(scheme)
    await coordinator.distribute_pads(plan)
    first_ids, second_ids = HONEST_IDS[:first_count], HONEST_IDS[first_count:]
    first = await coordinator.collect_confirmations(first_ids, plan, ALL_IDS) | confirm_as_colluders(
        sites, plan, ALL_IDS, coordinator.upload_ids
    )
    second = await coordinator.collect_confirmations(second_ids, plan, WITHOUT_VICTIM_IDS)
    second |= confirm_as_colluders(sites, plan, WITHOUT_VICTIM_IDS, coordinator.upload_ids)

    coordinator.send_confirmations(first_ids, plan, first)
    if len(first) >= plan.confirmation_threshold:
        await coordinator.receive(first_ids, Response)
    else:
        await expect_refusals(coordinator, sites, first_ids, "confirmation_count=8 is below confirmation_threshold=9")
    coordinator.send_confirmations(second_ids, plan, second)
    await expect_refusals(coordinator, sites, second_ids, "is below confirmation_threshold=9")
    coordinator.send_confirmations(second_ids, plan, first | second)
    await expect_rejections(coordinator, second_ids, first_ids)


@both_schemes
async def test_second_list_is_refused(coordinator, sites, scheme):
    plan = coordinator.create_plan(scheme)
    await coordinator.distribute_pads(plan)
    coordinator.send_confirmations(ALL_IDS, plan, await coordinator.collect_confirmations(ALL_IDS, plan, ALL_IDS))
    await coordinator.receive(ALL_IDS, Response)
    coordinator.send_list(ALL_IDS, plan, WITHOUT_VICTIM_IDS)
    await expect_refusals(coordinator, sites, ALL_IDS, "already confirmed another list")


@both_schemes
async def test_split_plans_are_refused(coordinator, sites, scheme):
    plan = coordinator.create_plan(scheme)
    victim_plan = coordinator.create_plan(scheme, holder_ids=ALL_IDS[::-1])
    manifests = await coordinator.collect_manifests(plan, WITHOUT_VICTIM_IDS)
    victim_manifests = await coordinator.collect_manifests(victim_plan, [VICTIM_ID])
    coordinator.send_manifests(WITHOUT_VICTIM_IDS, victim_plan, victim_manifests)
    await expect_invalid_parts(coordinator, sites, WITHOUT_VICTIM_IDS, [VICTIM_ID])
    coordinator.send_manifests([VICTIM_ID], plan, manifests)
    await expect_invalid_parts(coordinator, sites, [VICTIM_ID], WITHOUT_VICTIM_IDS)
    coordinator.send_plan([VICTIM_ID], plan)
    await expect_refusals(coordinator, sites, [VICTIM_ID], "has already accepted round_id")


@both_schemes
@pytest.mark.parametrize(
    ("policy", "expected_reason"),
    [(Policy(1, 12), "collusion_threshold=1 is below"), (Policy(2, 10), "min_participants=10 is below")],
)
async def test_lowered_policy_is_refused(coordinator, sites, scheme, policy, expected_reason):
    coordinator.send_plan(ALL_IDS, replace(coordinator.create_plan(scheme), policy=policy))
    await expect_refusals(coordinator, sites, ALL_IDS, expected_reason)


@pytest.mark.parametrize("encoding", [b"", UNSET])
async def test_plan_without_an_encoding_is_refused(coordinator, sites, encoding):
    coordinator.send_plan(ALL_IDS, replace(coordinator.create_plan("striped"), encoding=encoding))
    await expect_refusals(coordinator, sites, ALL_IDS, "the plan has no encoding")


@both_schemes
@pytest.mark.parametrize(
    ("participant_ids", "expected_reason"),
    [
        (ALL_IDS[:9], "participant_count=9 is below min_participants=12"),
        ((*ALL_IDS[:9], 8, 8, 8), "not sorted and distinct"),
        ((*ALL_IDS[:9], 100, 101, 102), "hospital_ids=[100, 101, 102] are listed without an authentic manifest"),
    ],
)
async def test_short_list_is_refused(coordinator, sites, scheme, participant_ids, expected_reason):
    plan = coordinator.create_plan(scheme)
    await coordinator.distribute_pads(plan)
    coordinator.send_list(ALL_IDS, plan, participant_ids)
    await expect_refusals(coordinator, sites, ALL_IDS, expected_reason)
    coordinator.send_confirmations(ALL_IDS, plan, {})
    await expect_refusals(coordinator, sites, ALL_IDS, "confirmed no list")


@both_schemes
async def test_invented_participants_are_refused(coordinator, sites, scheme):
    coordinator.send_plan(ALL_IDS, coordinator.create_plan(scheme, contributor_ids=(*ALL_IDS, 99)))
    await expect_refusals(coordinator, sites, ALL_IDS, "hospital_ids=[99] are not in roster")

    plan = coordinator.create_plan(scheme)
    manifests = await coordinator.collect_manifests(plan, WITHOUT_VICTIM_IDS)
    pad_count = len(build_scheme(plan.layout, plan.task, plan.policy).get_recipient_ids(VICTIM_ID, ()))
    source = manifests[0]
    tags = source.tags[: len(source.tags) // len(source.key_ids) * pad_count]
    forged = replace(source, sender_id=VICTIM_ID, key_ids=source.key_ids[:pad_count], tags=tags)
    coordinator.send_manifests(WITHOUT_VICTIM_IDS, plan, manifests | {VICTIM_ID: forge_manifest(sites, plan, forged)})
    await expect_invalid_parts(coordinator, sites, WITHOUT_VICTIM_IDS, [VICTIM_ID])
    coordinator.send_list(WITHOUT_VICTIM_IDS, plan, ALL_IDS)
    await expect_refusals(coordinator, sites, WITHOUT_VICTIM_IDS, "[5] are listed without an authentic manifest")


@both_schemes
async def test_altered_and_replayed_parts_are_refused(coordinator, sites, scheme):
    old_manifests = await coordinator.collect_manifests(coordinator.create_plan(scheme))
    await coordinator.start_round()
    plan = coordinator.create_plan(scheme)
    manifest, old_manifest = (await coordinator.collect_manifests(plan))[VICTIM_ID], old_manifests[VICTIM_ID]
    holder_ids = (6, 7, 13)
    for altered in (
        replace(manifest, key_ids=manifest.key_ids[1:] + manifest.key_ids[:1]),
        replace(manifest, key_ids=old_manifest.key_ids),
        replace(manifest, tags=old_manifest.tags),
        old_manifest,
    ):
        coordinator.send_manifests(holder_ids, plan, {VICTIM_ID: altered})
        await expect_invalid_parts(coordinator, sites, holder_ids, [VICTIM_ID])
    parts = coordinator.split_manifests(holder_ids, plan, {VICTIM_ID: manifest})
    for message in (parts[7], replace(parts[6], skips=((8,),)), replace(parts[6], key_ids=(b"",))):
        coordinator.send([6], message)
        await expect_invalid_parts(coordinator, sites, [6], [VICTIM_ID])


async def test_reflected_manifest_is_refused(coordinator, sites):
    """The victim is shown its own part for hospital 6 as hospital 6's part for the victim, under the same key."""
    plan = coordinator.create_plan("striped")
    manifests = await coordinator.collect_manifests(plan, [VICTIM_ID])
    coordinator.send([VICTIM_ID], replace(coordinator.split_manifests([6], plan, manifests)[6], sender_ids=(6,)))
    await expect_invalid_parts(coordinator, sites, [VICTIM_ID], [6])


@both_schemes
async def test_reflected_confirmations_are_no_quorum(coordinator, sites, scheme):
    plan = coordinator.create_plan(scheme)
    await coordinator.distribute_pads(plan)
    [own_macs] = (await coordinator.collect_confirmations([VICTIM_ID], plan, ALL_IDS)).values()
    coordinator.send([VICTIM_ID], Unmask(plan.round_id, {key: get_mac(own_macs, key) for key in ALL_IDS}))
    await expect_rejections(coordinator, [VICTIM_ID], WITHOUT_VICTIM_IDS)


async def test_manifest_macs_are_no_confirmations(coordinator, sites):
    plan = coordinator.create_plan("striped")
    manifests = await coordinator.collect_manifests(plan)
    coordinator.send_manifests([VICTIM_ID], plan, manifests)
    await coordinator.collect_confirmations([VICTIM_ID], plan, ALL_IDS)
    coordinator.send_confirmations([VICTIM_ID], plan, {key: manifest.macs for key, manifest in manifests.items()})
    await expect_rejections(coordinator, [VICTIM_ID], ALL_IDS)


async def test_nonce_in_another_leaf_is_refused(coordinator, sites):
    """Each tree has another copy's nonce in the victim's leaf, and the victim's at another index or depth."""
    plan, nonce = coordinator.create_plan("striped"), coordinator.boot_nonces[VICTIM_ID]
    for index, depth in [(15, 4), (VICTIM_ID + 16, 5)]:
        root, proofs = build_nonce_tree(coordinator.boot_nonces | {VICTIM_ID: bytes(16), index: nonce}, depth)
        for proof in (proofs[index], proofs[VICTIM_ID], proofs[index][:-32], b""):
            coordinator.send([VICTIM_ID], Open(replace(plan, nonce_root=root), MemberAssignment(proof)))
            await expect_refusals(coordinator, sites, [VICTIM_ID], "does not have this process's boot nonce")


async def test_key_ids_that_a_colluder_replays_yield_no_pad(coordinator, sites):
    old_manifests = await coordinator.collect_manifests(coordinator.create_plan("striped"))
    await coordinator.start_round()
    plan = coordinator.create_plan("striped")
    manifests = await coordinator.collect_manifests(plan)
    coordinator.send_manifests(HONEST_IDS, plan, manifests | {0: forge_manifest(sites, plan, old_manifests[0])})
    for acknowledgement in (await coordinator.receive(HONEST_IDS, Acknowledge)).values():
        assert acknowledgement.missing_ids == (0,)


async def test_colluder_that_hides_its_skips_from_some_holders_leaks_nothing(coordinator, sites):
    """Hospital 0 tells half of the holders that it has skipped them. Only the others accept it as a spanning group."""
    plan = coordinator.create_plan("striped", skip_limit=1)
    manifests = await coordinator.collect_manifests(plan)
    own, skipped_ids, other_ids = manifests[0], ALL_IDS[7:], ALL_IDS[:7]
    tag_size = len(own.tags) // len(own.key_ids)
    for holder_id in skipped_ids:
        claim = replace(own, skipped_ids=(holder_id,), key_ids=own.key_ids[1:], tags=own.tags[tag_size:])
        coordinator.send_manifests([holder_id], plan, manifests | {0: forge_manifest(sites, plan, claim)})
    coordinator.send_manifests(other_ids, plan, manifests)
    await coordinator.receive(ALL_IDS, Acknowledge)
    confirmations = await coordinator.collect_confirmations(other_ids, plan, ALL_IDS, ((0,), (1,), (2,)))
    coordinator.send_list(skipped_ids, plan, ALL_IDS, ((0,), (1,), (2,)))
    await expect_refusals(coordinator, sites, skipped_ids, "is not spanning")
    confirmations |= await coordinator.collect_confirmations(skipped_ids, plan, ALL_IDS, ((1,), (2,), (3,)))
    coordinator.send_confirmations(ALL_IDS, plan, confirmations)
    await coordinator.receive(ALL_IDS, Response)


async def test_false_spanning_groups_are_refused(coordinator, sites):
    skips = {key: (HONEST_IDS[(index + 1) % len(HONEST_IDS)],) for index, key in enumerate(HONEST_IDS)}
    plan = coordinator.create_plan("striped", skip_limit=1, skips=skips)
    await coordinator.distribute_pads(plan)
    for groups, expected_reason in [
        (((0,), (1,), HONEST_IDS), "is not spanning"),
        (((0,), (1,), (0, 2)), "not disjoint"),
        (((0,), (1,)), "requires 3"),
    ]:
        coordinator.send_list(ALL_IDS, plan, ALL_IDS, groups)
        await expect_refusals(coordinator, sites, ALL_IDS, expected_reason)


async def test_spanning_groups_unmask_a_list_in_which_everyone_skips(coordinator):
    plan = coordinator.create_plan("striped", skip_limit=2, skips={key: (ALL_IDS[key - 1],) for key in ALL_IDS})
    await coordinator.distribute_pads(plan)
    confirmations = await coordinator.collect_confirmations(ALL_IDS, plan, ALL_IDS, groups=((0, 1), (2, 3), (4, 5)))
    coordinator.send_confirmations(ALL_IDS, plan, confirmations)
    await coordinator.receive(ALL_IDS, Response)
    view, _ = coordinator.build_view(plan.round_id)
    assert view.count_visible_symbols(COLLUDER_IDS) > 0


async def test_skips_above_the_limit_are_refused(coordinator, sites):
    coordinator.send_plan([VICTIM_ID], coordinator.create_plan("striped", skip_limit=1, skips={VICTIM_ID: (6, 7)}))
    await expect_refusals(coordinator, sites, [VICTIM_ID], "skip_limit=1")


async def test_graph_that_the_colluders_can_cut_is_refused(coordinator, sites):
    ring = {key: (ALL_IDS[(key + 1) % len(ALL_IDS)],) for key in ALL_IDS}
    plan = coordinator.create_plan("graph", recipients=ring)
    await coordinator.distribute_pads(plan)
    coordinator.send_list(ALL_IDS, plan, ALL_IDS)
    await expect_refusals(coordinator, sites, ALL_IDS, "not 3-connected")


@both_schemes
async def test_duplicate_holders_are_refused(coordinator, sites, scheme):
    coordinator.send_plan(ALL_IDS, coordinator.create_plan(scheme, holder_ids=(*ALL_IDS, 0, 0, 1, 1)))
    await expect_refusals(coordinator, sites, ALL_IDS, "contains a duplicate")


@both_schemes
async def test_restarted_holder_confirms_no_second_list(coordinator, sites, scheme):
    plan = coordinator.create_plan(scheme)
    await coordinator.distribute_pads(plan)
    await coordinator.collect_confirmations(ALL_IDS, plan, ALL_IDS)
    holder_id, node = 7, sites.nodes["hospital-7"]
    node.kill()
    del coordinator.statuses[holder_id]
    node.start()
    await wait_until_async(lambda: holder_id in coordinator.statuses)
    coordinator.send_plan([holder_id], plan)
    await expect_refusals(coordinator, sites, [holder_id], "does not have this process's boot nonce")
    coordinator.send_list([holder_id], plan, WITHOUT_VICTIM_IDS)
    await expect_refusals(coordinator, sites, [holder_id], "is not active at this hospital")


@both_schemes
async def test_old_model_is_refused(coordinator, sites, scheme):
    old_version, old_model = coordinator.version, coordinator.model
    coordinator.install_model(coordinator.create_step(1)[1])
    await coordinator.start_round()
    coordinator.send_plan(ALL_IDS, replace(coordinator.create_plan(scheme), model_digest=old_model.digest))
    await expect_refusals(coordinator, sites, ALL_IDS, "is not this hospital's current one")

    refusal_count = len(read_refusals(sites, VICTIM_ID))
    del coordinator.statuses[VICTIM_ID]
    coordinator.send_acceptance([VICTIM_ID], old_version, old_model)
    await wait_until_async(lambda: VICTIM_ID in coordinator.statuses)
    [refusal] = read_refusals(sites, VICTIM_ID)[refusal_count:]
    assert f"model version round_id={old_version.round_id} does not follow" in refusal.reason
    assert coordinator.subscriptions[VICTIM_ID][old_model.job_id].model_digest == coordinator.model.digest


@both_schemes
async def test_different_model_for_one_hospital_is_refused(coordinator, sites, scheme):
    (step, model), (victim_step, victim_model) = coordinator.create_step(1), coordinator.create_step(-1)
    coordinator.send(WITHOUT_VICTIM_IDS, step)
    coordinator.send([VICTIM_ID], victim_step)
    coordinator.model = model
    await wait_until_async(
        lambda: all(
            status.ended_round_id == step.entry.body.round_id and status.is_ready
            for status in coordinator.statuses.values()
        )
    )
    coordinator.round_id += 1
    plan = coordinator.create_plan(scheme)
    coordinator.send_plan([VICTIM_ID], plan)
    await expect_refusals(coordinator, sites, [VICTIM_ID], "is not this hospital's current one")

    manifests = await coordinator.collect_manifests(plan, WITHOUT_VICTIM_IDS)
    manifests |= await coordinator.collect_manifests(replace(plan, model_digest=victim_model.digest), [VICTIM_ID])
    coordinator.send_manifests(WITHOUT_VICTIM_IDS, plan, manifests)
    await expect_invalid_parts(coordinator, sites, WITHOUT_VICTIM_IDS, [VICTIM_ID])
    coordinator.install_model(model)
