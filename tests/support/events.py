"""An observer that keeps a daemon's events in memory."""


class EventList(list):
    record = list.append

    def select(self, event_type):
        return [event for event in self if isinstance(event, event_type)]
