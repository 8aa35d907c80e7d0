#include "bench/cli/workload_options.h"

#include <iostream>

#include "bench/workload/variants.h"

namespace firmdb::bench {

void add_trace_options(CLI::App& command, RunArguments& arguments) {
  command.add_option("--seed", arguments.seed, "Seed of the first run");
  command.add_option("--storm-scale", arguments.storm_scale, "Multiply the storm phases' rates")
      ->check(CLI::Range(0.0, 1e6));
}

void add_workload_options(CLI::App& command, RunArguments& arguments) {
  command.add_option("FILE", arguments.workload_file, "Workload file")->required();
  command
      .add_option("--set", arguments.overrides, "Override a workload field: path.to.field=value")
      ->allow_extra_args(false);
  command
      .add_option("--variant", arguments.variants, "Change the kind of actions; may be repeated")
      ->check(CLI::IsMember(list_variant_names()))
      ->allow_extra_args(false);
  command
      .add_option_function<std::string>(
          "--shards",
          [&arguments](const std::string& counts) {
            arguments.overrides.push_back(fmt::format("cluster.shards='{}'", counts));
          },
          "Give these sites several shards, and split their sensor and plan tables")
      ->type_name("SITE=COUNT,...");
  command.add_flag_callback(
      "--shard-keys", [&arguments] { arguments.overrides.emplace_back("keys.sharded=true"); },
      "With --shards, split the table that the actions write too");
  std::map<std::string, Coupling> couplings;
  for (const Coupling coupling :
       {Coupling::kParallel, Coupling::kSequential, Coupling::kImmediate, Coupling::kDeferred}) {
    couplings.emplace(to_string(coupling), coupling);
  }
  SchemaOptions& schema = arguments.options.schema;
  command
      .add_option_function<std::string>(
          "--coupling",
          [&schema, couplings](const std::string& name) { schema.coupling = couplings.at(name); },
          "Coupling of all actions (default: parallel)")
      ->check(CLI::IsMember(couplings));
  command.add_flag("--inherit-criticality", schema.inherits_criticality,
                   "Give all fired work one criticality instead of deriving it from the reading");
}

int parse_and_run(CLI::App& program, int argument_count, char** arguments,
                  const std::function<int()>& run) {
  try {
    program.parse(argument_count, arguments);
    return run();
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? EXIT_SUCCESS : kExitNotRun;
  } catch (const std::exception& error) {
    std::cout << "NOT RUN: " << error.what() << '\n';
    return kExitNotRun;
  }
}

}  // namespace firmdb::bench
