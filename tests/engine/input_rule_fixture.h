// Defines one rule on tie_flow, for the tests of windows and settings.
#pragma once

#include "tests/engine/scheme_fixture.h"

namespace firmdb::sim {

class InputRuleTest : public SchemeTest {
 public:
  using SchemeTest::SchemeTest;

  void define_rule(std::string_view condition, std::string_view action = "shed_block(0, 50)") {
    define(
        fmt::format("CREATE OR REPLACE RULE trip AS ON UPDATE TO tie_flow WHERE {} "
                    "DO ALSO SELECT trigger_transaction({});",
                    condition, action));
    run_for(100ms);
  }
};

}  // namespace firmdb::sim
