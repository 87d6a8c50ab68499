"""Former location of this name."""

from padsum.replication.machine.replica import FORCE_DURATION_S as FORCE_DURATION_S
