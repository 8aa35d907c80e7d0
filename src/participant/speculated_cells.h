// Predicts the rows on which speculative guards depend: their intents are applied in order, except
// those whose own guards then fail. The attempt's intents must be in the index.
#pragma once

#include "participant/prepared_vote.h"

namespace firmdb::participant {

bool is_predicted_to_hold(const PreparedAttempt& attempt, const program::GuardShare& share);

/// Returns the cells of the speculative shares of `attempt`, for its home's next prediction.
std::vector<program::CellValue> list_speculated_cells(const PreparedAttempt& attempt);

}  // namespace firmdb::participant
