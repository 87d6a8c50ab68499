"""Former location of these names."""

from padsum.replication.machine.recovery import get_majority as get_majority
from padsum.replication.records import Ballot as Ballot
