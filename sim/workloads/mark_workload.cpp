#include "sim/workloads/mark_workload.h"

#include <fmt/ranges.h>

namespace firmdb::sim {
namespace {

constexpr std::size_t kMaxBucketCount = 3;

}  // namespace

std::string make_mark_script() {
  return R"(
CREATE TABLE mark (site integer, bucket integer, id bigint, PRIMARY KEY (site, bucket, id))
  WITH (site_column = site, shard_column = bucket);
CREATE TABLE total (site integer, bucket integer, row_count bigint NOT NULL,
  PRIMARY KEY (site, bucket)) WITH (site_column = site, shard_column = bucket);
CREATE TABLE echo (site integer, id bigint, run_count bigint NOT NULL, PRIMARY KEY (site, id))
  WITH (site_column = site);
CREATE PROCEDURE add_echo(p_site integer, p_id bigint) LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO echo VALUES (p_site, p_id, 1)
    ON CONFLICT (site, id) DO UPDATE SET run_count = echo.run_count + 1;
END $$;
CREATE PROCEDURE add_mark(p_id bigint, p_site integer, p_bucket integer) LANGUAGE plpgsql AS $$
BEGIN
  IF p_site >= 0 THEN
    INSERT INTO mark VALUES (p_site, p_bucket, p_id);
    UPDATE total SET row_count = row_count + 1 WHERE site = p_site AND bucket = p_bucket;
  END IF;
END $$;
CREATE PROCEDURE add_marks(p_id bigint, p_child_site integer, p_site1 integer, p_bucket1 integer,
  p_site2 integer, p_bucket2 integer, p_site3 integer, p_bucket3 integer) LANGUAGE plpgsql AS $$
BEGIN
  CALL add_mark(p_id, p_site1, p_bucket1);
  CALL add_mark(p_id, p_site2, p_bucket2);
  CALL add_mark(p_id, p_site3, p_bucket3);
  IF p_child_site >= 0 THEN
    PERFORM trigger_transaction(add_echo(p_child_site, p_id), site => p_child_site,
                                extension => '200ms');
  END IF;
END $$;
CREATE TABLE unused (site integer, bucket integer, id bigint, value bigint,
  PRIMARY KEY (site, bucket, id)) WITH (site_column = site, shard_column = bucket);
CREATE PROCEDURE add_marks_and_no_write(p_id bigint, p_child_site integer, p_site1 integer,
  p_bucket1 integer, p_site2 integer, p_bucket2 integer, p_site3 integer, p_bucket3 integer,
  p_site integer, p_bucket integer, p_is_guarded boolean) LANGUAGE plpgsql AS $$
DECLARE guarded_count bigint;
BEGIN
  IF p_is_guarded THEN
    SELECT row_count INTO guarded_count FROM total WHERE site = p_site AND bucket = p_bucket;
    IF guarded_count < 0 THEN RAISE EXCEPTION 'negative row_count'; END IF;
  ELSE
    UPDATE unused SET value = 0 WHERE site = p_site AND bucket = p_bucket AND id = p_id;
  END IF;
  CALL add_marks(p_id, p_child_site, p_site1, p_bucket1, p_site2, p_bucket2, p_site3, p_bucket3);
END $$;
)";
}

std::string make_total_insert(SiteId site) {
  std::vector<std::string> rows;
  rows.reserve(kBucketCount);
  for (std::int64_t bucket = 0; bucket < kBucketCount; ++bucket) {
    rows.push_back(fmt::format("({}, {}, 0)", site, bucket));
  }
  return fmt::format("INSERT INTO total VALUES {} ON CONFLICT DO NOTHING", fmt::join(rows, ", "));
}

void MarkWorkload::start() {
  is_running_ = true;
  schedule_transaction();
}

void MarkWorkload::schedule_transaction() {
  Random& random = cluster_.get_random();
  cluster_.get_scheduler().schedule_after(random.draw_exponential(mean_interval_), [this, &random] {
    if (!is_running_) {
      return;
    }
    std::set<Bucket> buckets;
    for (auto count = random.draw_integer(1, kMaxBucketCount); count > 0; --count) {
      buckets.insert({cluster_.draw_site(), random.draw_integer(0, kBucketCount - 1)});
    }
    MarkTransaction transaction{.buckets = {buckets.begin(), buckets.end()}};
    if (random.draw_boolean(0.2)) {
      transaction.child_site = cluster_.draw_site();
    }
    if (has_unwritten_buckets_ && random.draw_boolean(0.5)) {
      transaction.unwritten_bucket = {cluster_.draw_site(),
                                      random.draw_integer(0, kBucketCount - 1)};
      transaction.is_guarded = random.draw_boolean(0.5);
    }
    const SiteId home = cluster_.draw_site();
    const ShardIndex index = cluster_.draw_shard_index(home);
    submit_transaction(make_shard_id(home, index), std::move(transaction),
                       random.draw_choice<Duration>({80ms, 150ms, 300ms, 1500ms}));
    schedule_transaction();
  });
}

std::size_t MarkWorkload::submit_transaction(ShardId home, MarkTransaction transaction,
                                             Duration timeout) {
  Row arguments{std::ssize(transactions_),
                transaction.child_site ? std::int64_t{*transaction.child_site} : -1};
  for (const auto& [site, index] : transaction.buckets) {
    arguments.insert(arguments.end(), {std::int64_t{site}, index});
  }
  arguments.resize(2 + (2 * kMaxBucketCount), std::int64_t{-1});
  if (const std::optional<Bucket>& bucket = transaction.unwritten_bucket) {
    arguments.insert(arguments.end(),
                     {std::int64_t{bucket->site}, bucket->index, transaction.is_guarded});
  }
  ClientProcess& client = *clients_[get_site(home)];
  const client::TransactionTicket ticket = client.create_ticket(
      {.timeout = timeout,
       .criticality = static_cast<Criticality>(transactions_.size() % (kMaxCriticality + 1)),
       .home_shard = get_shard_index(home)});
  transaction.id = ticket.id;
  transaction.answer = client.start_request<TransactionResult>(
      &client::ClientCore::call_procedure, ticket,
      transaction.unwritten_bucket ? "add_marks_and_no_write" : "add_marks", arguments);
  transactions_.push_back(std::move(transaction));
  return transactions_.size() - 1;
}

}  // namespace firmdb::sim
