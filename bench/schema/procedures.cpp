#include "bench/schema/procedures.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "bench/record/firing_index.h"

namespace firmdb::bench {
namespace {

/// One straight-line action procedure.
struct Shape {
  ActionKind kind = ActionKind::kBlindSet;
  std::uint32_t key_count = 0;
  bool has_children = false;

  [[nodiscard]] std::string get_name() const {
    constexpr std::array kPrefixes{"set", "add", "move"};
    return fmt::format("{}_{}{}", kPrefixes[static_cast<std::size_t>(kind)], key_count,
                       has_children ? "_parent" : "");
  }
};

std::string format_procedure(std::string_view name, std::string_view parameters,
                             std::string_view declarations, std::string_view body) {
  return fmt::format("CREATE PROCEDURE {}({}) LANGUAGE plpgsql AS $$\n{}{}BEGIN\n{}END $$;\n\n",
                     name, parameters, declarations.empty() ? "" : "DECLARE\n", declarations, body);
}

class ProcedureWriter {
 public:
  ProcedureWriter(const Workload& workload, const SchemaOptions& options)
      : workload_(workload),
        options_(options),
        site_count_(workload.cluster.site_count),
        has_cascades_(workload.cascade.probability > 0 && workload.cascade.max_depth > 0) {
    add_shapes(false);
    if (has_cascades_) {
      add_shapes(true);
    }
  }

  [[nodiscard]] std::string make_script() const {
    std::string script = make_probe();
    for (const Shape& shape : shapes_) {
      script += make_action(shape);
    }
    if (has_cascades_) {
      script += make_child_dispatch();
    }
    const Range<std::uint32_t> readings = workload_.checks.readings;
    for (std::uint32_t count = readings.min; count <= readings.max; ++count) {
      script += make_read_only_check(count);
    }
    return script + make_firing_check();
  }

 private:
  void add_shapes(bool has_children) {
    const ActionSpec& spec = workload_.actions;
    for (std::size_t kind = 0; kind < spec.weights.size(); ++kind) {
      for (std::uint32_t count = spec.sites.min * spec.keys_per_site.min;
           spec.weights[kind] > 0 && count <= get_max_key_count(workload_); ++count) {
        shapes_.push_back({static_cast<ActionKind>(kind), count, has_children});
      }
    }
  }

  [[nodiscard]] std::string make_probe() const {
    return format_procedure(
        kProbeProcedure,
        fmt::format("p_site integer, p_first {0}, p_last {0}, INOUT total bigint",
                    get_key_type(workload_)),
        "",
        fmt::format("    SELECT sum(used) INTO total FROM item WHERE {0};\n"
                    "    UPDATE item SET payload = payload WHERE {0};\n",
                    "site = p_site AND id >= p_first AND id <= p_last"));
  }

  [[nodiscard]] std::string make_key_filter() const {
    return fmt::format("WHERE site = {} AND id = k#",
                       workload_.keys.is_text ? "h#" : fmt::format("k# % {}", site_count_));
  }

  /// Updates the keys k`begin` to k`end - 1`.
  [[nodiscard]] std::string make_updates(std::string_view assignment, std::string_view suffix,
                                         std::size_t begin, std::size_t end) const {
    return repeat_pattern(
        fmt::format("    UPDATE item SET {}writer = p_id, writer_time = event_time(), payload = "
                    "repeat('x', {})\n"
                    "    {}{};\n",
                    assignment, workload_.actions.value_bytes, make_key_filter(), suffix),
        begin, end);
  }

  [[nodiscard]] std::string make_action(const Shape& shape) const {
    const std::uint32_t count = shape.key_count;
    std::string declarations;
    std::string body;
    if (shape.kind == ActionKind::kTransfer) {
      declarations = repeat_pattern("    b# bigint;\n", 1, count);
      body =
          make_updates(fmt::format("balance = balance + {} * p_amount, ", count - 1), "", 0, 1) +
          make_updates("balance = balance - p_amount, ", " RETURNING balance INTO b#", 1, count) +
          fmt::format("    IF 0{} < 0 THEN RAISE EXCEPTION 'overdrawn'; END IF;\n",
                      repeat_pattern(" + b#", 1, count));
    } else if (shape.kind == ActionKind::kGuardedUpdate && workload_.actions.selects_used) {
      declarations = repeat_pattern("    u# bigint;\n", 0, count);
      body =
          repeat_pattern(fmt::format("    SELECT used INTO u# FROM item {};\n", make_key_filter()),
                         0, count) +
          make_updates(fmt::format("used = CASE WHEN u# >= {} THEN u# + 2 * p_amount "
                                   "ELSE u# + p_amount END,\n        ",
                                   workload_.keys.get_threshold()),
                       "", 0, count);
    } else {
      body = make_updates(shape.kind == ActionKind::kBlindSet ? "" : "used = used + p_amount, ", "",
                          0, count);
    }
    std::string parameters = "p_id integer, ";
    if (workload_.actions.reads_plan) {
      parameters += "p_site integer";
      declarations +=
          "    p_amount bigint;\n" + repeat_key_fields(workload_, "    {name} {type};\n", count);
      body.insert(0, fmt::format("    SELECT plan.amount{} INTO p_amount{}\n"
                                 "    FROM key_plan AS plan WHERE site = p_site AND id = p_id;\n",
                                 repeat_key_fields(workload_, ", plan.{name}", count),
                                 repeat_key_fields(workload_, ", {name}", count)));
    } else {
      parameters += "p_amount bigint" + repeat_key_fields(workload_, ", {name} {type}", count);
    }
    if (shape.has_children) {
      parameters += ", p_origin integer, p_class integer";
      body += "    CALL fire_children(p_id, p_origin, p_class);\n";
    }
    return format_procedure(shape.get_name(), parameters, declarations, body);
  }

  /// A loop that triggers the action of each row of `query`. `origin` and `class_index` are SQL
  /// expressions over the row `entry`, and `timing` lists the arguments that place the child. A
  /// parent receives its origin because current_site() is the check's under inline coupling.
  [[nodiscard]] std::string make_dispatch(std::string_view query, std::string_view origin,
                                          std::string_view class_index,
                                          std::string_view timing) const {
    std::string arguments = fmt::format("coupling => '{}'", to_string(options_.coupling));
    if (!is_inline(options_.coupling)) {
      arguments += fmt::format(", {}", timing);
      if (!options_.inherits_criticality) {
        arguments += ", criticality => " + make_criticality(class_index, "entry");
      }
    }
    std::string branches;
    for (const Shape& shape : shapes_) {
      branches += fmt::format(
          "        {} entry.shape = {} THEN\n"
          "            PERFORM trigger_transaction({}(entry.id, {}{}),\n"
          "                {});\n",
          branches.empty() ? "IF" : "ELSIF",
          get_shape_code(shape.kind, shape.key_count, shape.has_children), shape.get_name(),
          workload_.actions.reads_plan
              ? std::string(origin)
              : "entry.amount" + repeat_key_fields(workload_, ", entry.{name}", shape.key_count),
          shape.has_children ? fmt::format(", {}, {}", origin, class_index) : "", arguments);
    }
    return fmt::format("    FOR entry IN {} LOOP\n{}        END IF;\n    END LOOP;\n", query,
                       branches);
  }

  [[nodiscard]] std::string make_child_dispatch() const {
    return format_procedure(
        "fire_children", "p_id integer, p_site integer, p_class integer", "    entry record;\n",
        make_dispatch("SELECT * FROM child_plan WHERE site = p_site AND parent = p_id",
                      "entry.origin", "greatest(p_class - entry.escalation, 0)",
                      fmt::format("site => entry.origin, extension => '{}us'",
                                  workload_.cascade.deadline_extension.count())));
  }

  /// Reads the sensor whose code is `code` into v#.
  [[nodiscard]] std::string make_read(std::string_view code) const {
    const auto select_value = [&](std::size_t group) {
      return fmt::format("SELECT value INTO v# FROM {0} WHERE site = {1} % {2} AND id = {1};",
                         get_reading_table(group), code, site_count_);
    };
    const std::size_t group_count = workload_.sensors.size();
    if (group_count == 1) {
      return select_value(0);
    }
    std::string statement;
    for (std::size_t group = 0; group < group_count; ++group) {
      statement += fmt::format("{} {} / {} % {} = {} THEN {} ", group == 0 ? "IF" : "ELSIF", code,
                               site_count_, group_count, group, select_value(group));
    }
    return statement + "END IF;";
  }

  [[nodiscard]] std::string make_read_only_check(std::uint32_t count) const {
    return format_procedure(get_check_procedure(count),
                            repeat_pattern("s# bigint, ", 0, count) + "INOUT total bigint",
                            repeat_pattern("    v# bigint;\n", 0, count),
                            repeat_pattern("    " + make_read("s#") + "\n", 0, count) +
                                "    total := v0" + repeat_pattern(" + v#", 1, count) + ";\n");
  }

  [[nodiscard]] std::string make_firing_check() const {
    const Range<std::uint32_t> readings = workload_.checks.readings;
    const std::string filter = "WHERE site = current_site() AND sensor = p_sensor";
    const std::string deadline =
        fmt::format("deadline => CASE{} END",
                    repeat_pattern(" WHEN p_class = # THEN entry.d#", 0, workload_.classes.size()));
    // Always true, but the server cannot know the actions before every read has returned.
    const std::string is_valid = fmt::format("v# >= {}", kNormalValues.min);
    const std::string condition =
        repeat_pattern(is_valid, 0, 1) + repeat_pattern(" AND " + is_valid, 1, readings.min) +
        repeat_pattern(" AND (inputs.s# IS NULL OR " + is_valid + ")", readings.min, readings.max);
    return format_procedure(
        kFiringCheckProcedure, "p_sensor bigint, p_class integer",
        "    inputs record;\n    entry record;\n" +
            repeat_pattern("    v# bigint;\n", 0, readings.max),
        fmt::format("    SELECT * INTO inputs FROM rule_plan {};\n", filter) +
            repeat_pattern("    " + make_read("inputs.s#") + "\n", 0, readings.min) +
            repeat_pattern(
                "    IF inputs.s# IS NOT NULL THEN " + make_read("inputs.s#") + " END IF;\n",
                readings.min, readings.max) +
            fmt::format("    IF {} THEN\n", condition) +
            make_dispatch("SELECT * FROM action_plan " + filter, "entry.site", "p_class",
                          deadline) +
            "    END IF;\n    IF inputs.rolls_back THEN RAISE EXCEPTION 'rolled back'; END IF;\n");
  }

  const Workload& workload_;
  SchemaOptions options_;
  SiteId site_count_;
  bool has_cascades_;
  /// Those without children come first, because they are dispatched most often.
  std::vector<Shape> shapes_;
};

}  // namespace

std::string repeat_pattern(std::string_view pattern, std::size_t begin, std::size_t end) {
  std::string text;
  for (std::size_t index = begin; index < end; ++index) {
    text += absl::StrReplaceAll(std::string(pattern), {{"#", std::to_string(index)}});
  }
  return text;
}

std::string_view get_key_type(const Workload& workload) {
  return workload.keys.is_text ? "text" : "bigint";
}

std::string repeat_key_fields(const Workload& workload, std::string_view pattern,
                              std::size_t key_count) {
  const auto format_field = [&](std::string_view name, std::string_view type) {
    return fmt::format(fmt::runtime(pattern), fmt::arg("name", name), fmt::arg("type", type));
  };
  return repeat_pattern(format_field("k#", get_key_type(workload)) +
                            (workload.keys.is_text ? format_field("h#", "integer") : ""),
                        0, key_count);
}

std::string make_criticality(std::string_view class_index, std::string_view row) {
  return fmt::format("{} - greatest({} - {}.descendant_escalation, 0)", kMaxCriticality,
                     class_index, row);
}

std::string make_procedures(const Workload& workload, const SchemaOptions& options) {
  return ProcedureWriter(workload, options).make_script();
}

}  // namespace firmdb::bench
