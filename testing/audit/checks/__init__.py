"""Judges a record. Nothing here talks to a server."""

from checks import alone, converged, counter, dates, forward, identity, instants
from checks import saved, searches, site, sound, unique
from checks.history import History, Verdict
from record import Record

PROMISES = {
    "Saved": [
        saved.nothing_lost,
        saved.undelete_holds,
        saved.last_write_holds,
        saved.refused_never_shows,
        saved.abandoned_never_shows,
        saved.whole_or_nothing,
        saved.none_alone,
        saved.none_when_full,
    ],
    "Converged": [converged.in_time, converged.identical],
    "Unique": [unique.never_shared, unique.never_changed, counter.one_number_each],
    "Re-identified": [
        identity.new_after_loss,
        identity.kept_otherwise,
        saved.deleted_stays_deleted,
    ],
    "Forward only": [forward.connections, forward.sessions, forward.one_order],
    "Sites": [
        site.in_force,
        site.reads_go_forward,
        site.minority_refuses,
        site.half_goes_on,
        alone.only_when_alone,
        alone.marked_in_a_cut,
        site.says_so,
    ],
    "One time": [dates.accounts_end_on_time, dates.changes_dated_right],
    "Damage": [sound.never_served, sound.never_spread, sound.repaired],
    "Caught up first": [
        forward.addresses,
        forward.cluster,
        identity.closed_at_gate,
        identity.no_vote_at_gate,
    ],
    "Searches": [
        searches.exact_answers,
        searches.whole_walks,
        searches.syncs_miss_nothing,
        searches.feed_exact,
        searches.one_change_a_number,
        searches.tides_whole,
        searches.no_entry_twice,
        searches.secrets_hidden,
        instants.large_groups,
    ],
    "Copies": [instants.one_instant, instants.same_at_rest],
}


def judge(record: Record) -> dict[str, dict[str, Verdict]]:
    history = History(record)
    return {
        promise: {check.__name__: check(history) for check in checks}
        for promise, checks in PROMISES.items()
    }
