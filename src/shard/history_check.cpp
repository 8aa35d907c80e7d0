#include "shard/history_check.h"

namespace firmdb::shard {

protocol::HistoryMark make_history_mark(const state::ShardState& state) {
  return {state.get_disk_incarnation(), state.history.end.run, state.history.end.entry_count,
          state.clock.horizon};
}

bool has_other_incarnation(const state::ShardState& state,
                           const std::optional<protocol::HistoryMark>& mark) {
  return mark && mark->incarnation != 0 && mark->incarnation != state.get_disk_incarnation();
}

bool lacks_history(const state::ShardState& state,
                   const std::optional<protocol::HistoryMark>& mark) {
  return has_other_incarnation(state, mark) ||
         (mark && !state.history.contains({mark->run, mark->entry_count}));
}

// Invariant: the client's point was committed before its Hello arrived. A leader that a majority
// confirms after that has the point, unless the site has lost it. Log entries would confirm it too,
// but would take the indexes of the lost ones, by which other sites detect the loss.
void report_history_loss(site::LeaderContext& context, ClientLink& link, PeerId peer,
                         const protocol::Hello& hello) {
  if (!lacks_history(context.state, hello.history)) {
    return;
  }
  context.log.run_after(
      {.round = context.log.request_confirmation()}, [&state = context.state, &link, peer, hello] {
        if (lacks_history(state, hello.history)) {
          link.send_reply(peer, protocol::LeaderInfo{.hello_sent_at = hello.sent_at,
                                                     .history = make_history_mark(state),
                                                     .is_history_lost = true});
        }
      });
}

}  // namespace firmdb::shard
