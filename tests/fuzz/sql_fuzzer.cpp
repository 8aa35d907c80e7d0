// Compiles the input as a script and as a statement, then executes whatever compiles.
#include "base/assert.h"
#include "base/codec.h"
#include "program/executor.h"
#include "sql/catalog_changes.h"
#include "sql/script.h"

namespace firmdb::program {
namespace {

constexpr std::string_view kSchema = R"(
    CREATE TABLE t (site int, id int, n bigint CHECK (n >= 0), s text, PRIMARY KEY (site, id))
      WITH (site_column = site);
    CREATE TABLE r (site int, id int, x float8, at timestamptz, PRIMARY KEY (site, id))
      WITH (site_column = site, time_column = at, valid_for = '1s');
    CREATE PROCEDURE p(INOUT k int) AS 'BEGIN UPDATE t SET n = n - k WHERE site = 0 AND id = k; END';
    CREATE RULE u AS ON DELETE TO t DO SELECT trigger_transaction(p(OLD.id), coupling => 'deferred');
    CREATE ROLE o)";

/// Has ids 0 to 2 of both tables at every site, and withholds the rows of `delayed_site`.
struct SmallSource : ReadSource {
  const Catalog* catalog = nullptr;
  int delayed_site = 0;
  std::vector<std::unique_ptr<StoredRowBuffer>> answers;

  std::optional<StoredRows> read_rows(const ReadRequest& request) override {
    auto& rows = *answers.emplace_back(std::make_unique<StoredRowBuffer>());
    for (int id = 0; id < 3; ++id) {
      for (const auto& [name, row] : {std::pair("t", Row{request.site, id, id, "s"}),
                                      std::pair("r", Row{request.site, id, 1.5, WallTime()})}) {
        if (request.range.contains(make_row_key(*catalog->find_table(name), row))) {
          rows.add_row({encode_bytes(row)});
        }
      }
    }
    return request.site == delayed_site ? std::nullopt : std::optional(rows.get_rows());
  }
};

const std::shared_ptr<const Catalog>& get_base_catalog() {
  static const auto catalog =
      std::get<0>(sql::apply_definitions(*std::get<0>(sql::compile_catalog({})), kSchema));
  return catalog;
}

void execute_variants(const Catalog& catalog, const Program& program) {
  const TransactionInfo transaction;
  for (const int variant : {0, 1, 2}) {
    SmallSource source;
    source.catalog = get_base_catalog().get();
    source.delayed_site = variant == 0 ? 1 : -1;
    const ExecutionContext context{.catalog = &catalog,
                                   .transaction = &transaction,
                                   .site_count = 3,
                                   .use_intents = variant < 2};
    Effects effects;
    execute_program(program, Row(program.parameter_types.size(), "1"), context, source, effects);
  }
}

void fuzz_text(std::string_view text) {
  const auto& base = get_base_catalog();
  const Catalog& catalog = *base;
  sql::split_script(text);
  if (const auto compiled = sql::compile_statement(catalog, text); compiled.index() == 0) {
    execute_variants(catalog, *std::get<0>(compiled));
  } else if (const auto applied = sql::compile_change(base, text, 0); applied.index() == 0) {
    const auto loaded = sql::load_changes(base, std::get<0>(applied)->bytes, false);
    FIRMDB_ASSERT(loaded.index() == 0);
    const Catalog& next = *std::get<0>(loaded);
    for (const auto& procedure : next.procedures) {
      execute_variants(next, *procedure);
    }
  }
}

}  // namespace
}  // namespace firmdb::program

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  firmdb::program::fuzz_text({reinterpret_cast<const char*>(data), size});
  return 0;
}
