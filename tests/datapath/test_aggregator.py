from padsum.config.federation import MAX_HOSPITAL_COUNT
from padsum.datapath.aggregator import Aggregator
from padsum.protocol.log import LogState, RosterChanged, create_entry
from padsum.protocol.messages import Witness, encode_message
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer, generate_signing_key


def test_frame_limit_admits_a_witness_with_the_largest_roster():
    signer = Signer(generate_signing_key())
    members = tuple(Member(key, "\N{HOSPITAL}" * 100, signer.public_key) for key in range(MAX_HOSPITAL_COUNT))
    roster = Roster("federation", 2, members, members[:5], MAX_HOSPITAL_COUNT)
    entry = create_entry(LogState(), RosterChanged(sign_roster(roster, signer)), 1, 0, 0.0, signer)

    assert (
        len(encode_message(Witness(entry)))
        <= Aggregator(lambda: entry.body.signed_roster, None, None).get_frame_limit()
    )
