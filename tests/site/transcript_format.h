// One line of text for each message and record of the commit protocol. "b2{0,1}" names slots 0 and
// 1 of block 2 of term 1, "b2/t3" a block of term 3, and "@7" the timestamp make_timestamp(7).
#pragma once

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

#include "site/messages.h"
#include "state/returned_values.h"
#include "state/row_edit.h"

namespace firmdb::site {

/// Far above the wall clock, so that a leader's timestamps advance by one at a time.
inline constexpr std::uint64_t kFirstTimestamp = 1'000'000'000'000;

inline Timestamp make_timestamp(std::uint64_t offset) {
  return Timestamp{kFirstTimestamp + offset};
}

inline std::string format_timestamp(Timestamp timestamp) {
  return fmt::format("@{}", static_cast<std::uint64_t>(timestamp) - kFirstTimestamp);
}

inline std::string format_outcome(std::optional<Timestamp> commit_timestamp) {
  return commit_timestamp ? "commit" + format_timestamp(*commit_timestamp) : "abort";
}

inline std::string format_block(const BlockId& id) {
  const auto term = static_cast<unsigned>(id.term);
  return fmt::format("b{}{}", id.sequence, term == 1 ? "" : fmt::format("/t{}", term));
}

inline std::string format_mask(SlotMask slots) {
  std::vector<int> members;
  for (const state::Slot slot : state::SlotRange(slots)) {
    members.push_back(slot);
  }
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

inline std::string format_slots(const state::BlockSlots& slots) {
  return format_block(slots.block) + format_mask(slots.slots);
}

template <typename Element>
std::string format_list(const std::vector<Element>& elements, auto format_element) {
  std::string text;
  for (const Element& element : elements) {
    text += " " + format_element(element);
  }
  return text;
}

inline std::string format_ballot(const state::BallotRequest& request) {
  constexpr std::array kStepNames{"Accept", "Start", "Join", "Learn"};
  const state::DeciderState& input = request.input;
  std::string text = fmt::format("{} {}", kStepNames.at(static_cast<std::size_t>(request.step)),
                                 format_slots({request.block, request.slots}));
  if (input.promised != state::kCommitBallot) {
    text += fmt::format(" promised {}", input.promised);
  }
  if (input.accepted) {
    text += fmt::format(" ballot {} {}", input.accepted->ballot,
                        format_outcome(input.get_commit_timestamp()));
  }
  return input.is_chosen ? text + " chosen" : text;
}

struct LineFormatter {
  /// The unqualified name of any other type.
  template <typename Body>
  std::string operator()(const Body& /*body*/) const {
    const std::string name = boost::core::demangle(typeid(Body).name());
    return name.substr(name.rfind(':') + 1);
  }

  std::string operator()(const Prepare& body) const {
    return "Prepare " + format_slots({body.header.id, body.slots});
  }
  std::string operator()(const YesVote& body) const {
    const SlotMask unpromised = body.slots & ~body.promised_slots;
    return "Yes " + format_slots({body.block, body.slots}) + format_timestamp(body.proposal) +
           (unpromised != 0 ? " unpromised" + format_mask(unpromised) : "");
  }
  std::string operator()(const Rejection& body) const {
    const std::string cause = body.cause == Cause::kGuardFailed
                                  ? "guard failed" + format_timestamp(body.timestamp)
                              : body.cause == Cause::kConflict       ? "conflict"
                              : body.cause == Cause::kDeadlinePassed ? "deadline passed"
                                                                     : "other cause";
    return fmt::format("Reject {} {}",
                       format_slots({body.attempt.block, state::to_mask(body.attempt.slot)}),
                       cause);
  }
  std::string operator()(const Resolve& body) const { return (*this)(body.resolution); }
  std::string operator()(const Resolved& body) const {
    return "Resolved" + format_list(body.blocks, format_slots);
  }
  std::string operator()(const Returned& body) const {
    std::string text = "Returned " + format_slots({body.block, body.slots});
    state::visit_cells(body.cells, [&](const state::ReturnedCell& cell, ByteView) {
      text += fmt::format(" {}", state::decode_integer(cell.value).value());
    });
    return text;
  }
  std::string operator()(const Inquire& body) const {
    return "Inquire" + format_list(body.blocks, format_slots);
  }
  std::string operator()(const Recover& body) const {
    return "Recover " + format_slots({body.header.id, body.slots});
  }
  std::string operator()(const BallotMessage& body) const { return format_ballot(body.request); }

  std::string operator()(const state::VoteRecord& body) const {
    return "Vote " + format_slots({body.header.id, body.yes_slots}) +
           format_timestamp(body.proposal);
  }
  std::string operator()(const state::ResolveRecord& body) const {
    return fmt::format("Resolve {} {}", format_slots({body.block, body.slots}),
                       format_outcome(body.commit_timestamp));
  }
  std::string operator()(const state::BlockRecord& body) const {
    return "Block " + format_block(body.header.id);
  }
  std::string operator()(const state::CommitRecord& body) const {
    return "Commit " + format_slots({body.block, body.slots}) +
           format_timestamp(body.value.timestamp);
  }
  std::string operator()(const state::BallotRecord& body) const {
    return format_ballot(body.request);
  }
  std::string operator()(const state::ForgetRecord& body) const {
    return "Forget" + format_list(body.blocks, format_block);
  }
};

}  // namespace firmdb::site
