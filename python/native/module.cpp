// The extension module firmdb._native. python/firmdb/_native.pyi declares its interface.
#include <fmt/format.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include "firmdb/blocking.h"
#include "firmdb/stream_reader.h"
#include "net/openssl_lifetime.h"
#include "python/native/conversions.h"
#include "python/native/reading_queue.h"
#include "session/sql_error.h"
#include "session/table_scanner.h"

namespace firmdb::python {
namespace {

using session::get_or_throw;
using session::SqlError;
using ClientPointer = std::shared_ptr<Client>;

/// A forked process lacks the threads that a client's calls and destructor wait for, so it neither
/// uses nor destroys what it has inherited.
struct ProcessDeleter {
  pid_t owner = getpid();

  template <typename T>
  void operator()(T* object) const {
    if (getpid() == owner) {
      std::default_delete<T>()(object);
    }
  }
};

/// Stores what belongs to a client in the control block of its ClientPointer.
struct ClientDeleter : ProcessDeleter {
  std::shared_ptr<ReadingQueue> reading_queue;
};

Client& use_client(const ClientPointer& client) {
  if (std::get_deleter<ClientDeleter>(client)->owner != getpid()) {
    throw SqlError(Error{Reason::kInvalidRequest,
                         "the client belongs to another process: connect again after fork()"});
  }
  return *client;
}

ReadingQueue& use_reading_queue(const ClientPointer& client) {
  use_client(client);
  return *std::get_deleter<ClientDeleter>(client)->reading_queue;
}

template <typename... Arguments>
auto invoke_without_gil(Arguments&&... arguments) {
  const py::gil_scoped_release release;
  return std::invoke(std::forward<Arguments>(arguments)...);
}

/// Keeps the client of `T` alive, and serializes the Python threads that use it.
template <typename T>
class Synchronized {
 public:
  template <typename Argument>
  Synchronized(ClientPointer client, const Argument& argument)
      : client_(std::move(client)), object_(new T(use_client(client_), argument)) {}

  template <typename Method, typename... Arguments>
  auto invoke_method(Method method, Arguments&&... arguments) {
    use_client(client_);
    const py::gil_scoped_release release;
    const std::lock_guard lock(mutex_);
    return (*object_.*method)(std::forward<Arguments>(arguments)...);
  }

 private:
  ClientPointer client_;
  std::mutex mutex_;
  std::unique_ptr<T, ProcessDeleter> object_;
};

py::object get_error_attribute(const char* name) {
  return py::module_::import("firmdb.errors").attr(name);
}

[[noreturn]] void raise_exception(const py::object& exception) {
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

py::object decode_message(const std::string& message) {
  return py::bytes(message).attr("decode")("utf-8", "replace");
}

py::object create_exception(const SqlError& error) {
  return get_error_attribute("create_error")(
      decode_message(error.what()), to_string(error.status), to_string(error.reason),
      error.transaction ? py::cast(to_string(*error.transaction)) : py::none(), error.position);
}

void translate_sql_error(std::exception_ptr pointer) {
  try {
    std::rethrow_exception(std::move(pointer));
  } catch (const SqlError& error) {
    raise_exception(create_exception(error));
  }
}

py::object get_committed_result(const TransactionResult& result) {
  if (result.decision.status != Status::kCommitted) {
    throw SqlError(result.id, result.decision);
  }
  return to_python(result.decision, result.id);
}

/// pybind11's own range error names neither the parameter nor the range.
template <typename Integer>
Integer narrow_argument(std::string_view name, std::int64_t value, std::int64_t maximum) {
  if (value < 0 || value > maximum) {
    throw SqlError(Error{Reason::kInvalidRequest,
                         fmt::format("{} {} is outside 0 to {}", name, value, maximum)});
  }
  return static_cast<Integer>(value);
}

SiteId to_site_id(std::int64_t site) {
  return narrow_argument<SiteId>("site", site, kMaxSiteCount - 1);
}

ClientPointer connect_client(const std::string& cluster_file, std::int64_t site,
                             const std::string& role, double timeout) {
  const ClientOptions options{.cluster_file = cluster_file,
                              .role = role,
                              .home_site = to_site_id(site),
                              .io_thread = IoThread::create(),
                              .connect_timeout = to_duration(timeout),
                              .request_timeout = to_duration(timeout)};
  std::unique_ptr<Client> client = get_or_throw(invoke_without_gil(Client::connect, options));
  ClientDeleter deleter{
      .reading_queue = {new ReadingQueue(*client, *options.io_thread), ProcessDeleter()}};
  return {client.release(), std::move(deleter)};
}

/// Raises PublishError if a row has expired, was rejected or has no reply.
py::object check_publish_result(PublishResult result) {
  if (!result.error && result.expired_count > 0) {
    result.error = {Reason::kStaleReading,
                    fmt::format("{} rows were older than their table's valid_for on arrival. Check "
                                "the sample times, and use queue_readings() in a loop that "
                                "publish_readings() delays",
                                result.expired_count)};
  }
  if (result.error) {
    raise_exception(get_error_attribute("PublishError")(
        decode_message(result.error->message), to_string(result.error->reason), to_python(result)));
  }
  return to_python(result);
}

py::object publish_readings(const ClientPointer& client, std::string table, py::handle rows) {
  ReadingQueue& queue = use_reading_queue(client);
  return check_publish_result(invoke_without_gil([&, converted = to_rows(rows)]() mutable {
    queue.submit_rows();
    return BlockingClient(*client).publish_readings(std::move(table), std::move(converted));
  }));
}

/// Returns None while all finished rows are accepted.
py::object queue_readings(const ClientPointer& client, const std::string& table, py::handle rows) {
  ReadingQueue& queue = use_reading_queue(client);
  invoke_without_gil(&ReadingQueue::add_rows, queue, table, to_rows(rows));
  return queue.has_unaccepted_rows() ? check_publish_result(queue.take_results()) : py::none();
}

py::object flush_readings(const ClientPointer& client) {
  ReadingQueue& queue = use_reading_queue(client);
  invoke_without_gil(&ReadingQueue::wait_for_results, queue);
  return check_publish_result(queue.take_results());
}

template <auto kMethod>
py::object run_transaction(const ClientPointer& client, std::string text, py::handle arguments,
                           const TransactionOptions& options) {
  return get_committed_result(invoke_without_gil(kMethod, BlockingClient(use_client(client)),
                                                 std::move(text), to_arguments(arguments),
                                                 options));
}

std::vector<std::string> apply_definitions(const ClientPointer& client, std::string script) {
  return get_or_throw(invoke_without_gil(&BlockingClient::apply_definitions,
                                         BlockingClient(use_client(client)), std::move(script)))
      .warnings;
}

py::object get_outcome(const ClientPointer& client, const std::string& text) {
  const std::optional<TransactionId> id = parse_transaction_id(text);
  if (!id) {
    throw py::value_error("\"" + text + "\" is not a transaction id");
  }
  return to_python(get_or_throw(
      invoke_without_gil(&BlockingClient::get_outcome, BlockingClient(use_client(client)), *id)));
}

void check_success(const std::optional<Error>& error) {
  if (error) {
    throw SqlError(*error);
  }
}

void acknowledge_cursor(const ClientPointer& client, std::int64_t site, std::string cursor,
                        std::int64_t sequence) {
  check_success(invoke_without_gil(
      &BlockingClient::acknowledge_cursor, BlockingClient(use_client(client)), to_site_id(site),
      std::move(cursor), narrow_argument<std::uint64_t>("sequence", sequence, INT64_MAX)));
}

void acknowledge_position(const ClientPointer& client, std::int64_t site, std::string cursor,
                          const std::vector<std::uint64_t>& position) {
  check_success(invoke_without_gil(
      &BlockingClient::acknowledge_position, BlockingClient(use_client(client)), to_site_id(site),
      std::move(cursor), StreamPosition(position.begin(), position.end())));
}

void drop_cursor(const ClientPointer& client, std::int64_t site, std::string cursor) {
  check_success(invoke_without_gil(&BlockingClient::drop_cursor, BlockingClient(use_client(client)),
                                   to_site_id(site), std::move(cursor)));
}

void bind_client(py::module_& module) {
  py::class_<TransactionOptions>(module, "TransactionOptions")
      .def(py::init([](double timeout, std::int64_t criticality, bool is_read_only,
                       std::optional<std::int64_t> home_shard) {
        TransactionOptions options{
            to_duration(timeout),
            narrow_argument<Criticality>("criticality", criticality, kMaxCriticality),
            is_read_only};
        if (home_shard) {
          options.home_shard =
              narrow_argument<ShardIndex>("home_shard", *home_shard, kMaxShardCount - 1);
        }
        return options;
      }));
  py::class_<Client, ClientPointer>(module, "Client")
      .def(py::init(&connect_client))
      .def("get_site_count", &Client::get_site_count)
      .def("publish_readings", publish_readings)
      .def("queue_readings", queue_readings)
      .def("flush_readings", flush_readings)
      .def("call_procedure", run_transaction<&BlockingClient::call_procedure>)
      .def("execute_sql", run_transaction<&BlockingClient::execute_sql>)
      .def("apply_definitions", apply_definitions)
      .def("acknowledge_cursor", acknowledge_cursor)
      .def("acknowledge_position", acknowledge_position)
      .def("drop_cursor", drop_cursor)
      .def("get_outcome", get_outcome);
}

void bind_transaction(py::module_& module) {
  using Self = Synchronized<Transaction>;
  py::class_<Self>(module, "Transaction")
      .def(py::init<ClientPointer, TransactionOptions>())
      .def("get_id", [](Self& self) { return to_string(self.invoke_method(&Transaction::get_id)); })
      .def("execute_sql",
           [](Self& self, std::string statement, py::handle parameters) {
             const TransactionId id = self.invoke_method(&Transaction::get_id);
             const auto result = self.invoke_method(&Transaction::execute_statement,
                                                    std::move(statement), to_arguments(parameters));
             if (std::holds_alternative<Error>(result)) {
               const Decision decision = self.invoke_method(&Transaction::rollback);
               throw decision.status == Status::kCommitted ? SqlError(std::get<Error>(result))
                                                           : SqlError(id, decision);
             }
             return to_python(std::get<ResultSet>(result), id);
           })
      .def("commit",
           [](Self& self) {
             return get_committed_result({self.invoke_method(&Transaction::get_id),
                                          self.invoke_method(&Transaction::commit)});
           })
      .def("rollback", [](Self& self) { self.invoke_method(&Transaction::rollback); });
}

void bind_table_scanner(py::module_& module) {
  using Self = Synchronized<session::TableScanner>;
  py::class_<Self>(module, "TableScanner")
      .def(py::init([](const ClientPointer& client, const std::string& table) {
        return invoke_without_gil([&] { return std::make_unique<Self>(client, table); });
      }))
      .def("read_page", [](Self& self) -> py::object {
        const auto rows = self.invoke_method(&session::TableScanner::read_uniform_page);
        return rows ? py::object(to_python(*rows)) : py::none();
      });
}

/// Keeps each event until Python asks for the next one, because a signal handler can raise an
/// exception before Python has received the result of a call.
template <typename Record>
class EventPeeker {
 public:
  using Event = typename StreamReader<Record>::Event;

  EventPeeker(Client& client, const StreamOptions& options) : reader_(client, options) {}

  /// `index` counts the events that Python has received. Returns nullptr after `timeout`, or if
  /// another thread has received that event.
  std::shared_ptr<const Event> peek_event(std::uint64_t index, Duration timeout) {
    if (index == read_count_) {
      if (std::optional<Event> event = reader_.read_event(timeout)) {
        event_ = std::make_shared<const Event>(std::move(*event));
        ++read_count_;
      }
    }
    return index + 1 == read_count_ ? event_ : nullptr;
  }

 private:
  StreamReader<Record> reader_;
  std::shared_ptr<const Event> event_;
  std::uint64_t read_count_ = 0;
};

/// Lets Stream.acknowledge() identify a record or a gap at a site with several shards.
py::object attach_position(py::object event, const StreamPosition& position) {
  if (!position.empty()) {
    event.attr("_position") = std::vector(position.begin(), position.end());
  }
  return event;
}

template <typename Record>
py::object peek_stream_event(Synchronized<EventPeeker<Record>>& self, std::uint64_t index,
                             double timeout) {
  const auto event =
      self.invoke_method(&EventPeeker<Record>::peek_event, index, to_duration(timeout));
  if (!event) {
    return py::none();
  }
  if (const auto* item = std::get_if<StreamRecord<Record>>(event.get())) {
    return attach_position(to_python(item->record, item->sequence), item->position);
  }
  if (const auto* live = std::get_if<StreamLive>(event.get())) {
    return py::int_(live->next_sequence);
  }
  if (const auto* gap = std::get_if<StreamGap>(event.get())) {
    return attach_position(
        get_error_attribute("StreamGapError")(gap->first_sequence, gap->missed_count),
        gap->position);
  }
  if (const auto* error = std::get_if<Error>(event.get())) {
    return create_exception(SqlError(*error));
  }
  return get_error_attribute("StreamSilenceError")();
}

template <typename Record>
void bind_stream_reader(py::module_& module, const char* name) {
  using Self = Synchronized<EventPeeker<Record>>;
  py::class_<Self>(module, name)
      .def(py::init([](const ClientPointer& client, std::optional<std::int64_t> site,
                       std::optional<std::int64_t> start_sequence, std::string cursor,
                       std::vector<std::string> tables) {
        StreamOptions options{.cursor = std::move(cursor), .tables = std::move(tables)};
        if (site) {
          options.site = to_site_id(*site);
        }
        if (start_sequence) {
          options.start_sequence =
              narrow_argument<std::uint64_t>("start_sequence", *start_sequence, INT64_MAX);
        }
        return std::make_unique<Self>(client, options);
      }))
      .def("peek_event", peek_stream_event<Record>);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  initialize_conversions();
  // The clients of daemon threads are never destroyed.
  Py_AtExit(net::suspend_openssl_users);
  py::register_exception_translator(translate_sql_error);
  bind_client(module);
  bind_transaction(module);
  bind_table_scanner(module);
  bind_stream_reader<Outcome>(module, "OutcomeReader");
  bind_stream_reader<Change>(module, "ChangeReader");
}

}  // namespace firmdb::python
