#include "python/native/conversions.h"

#include <datetime.h>
#include <fmt/format.h>
#include <pybind11/stl.h>
#include <algorithm>
#include <cmath>

#include "program/arrays.h"

namespace firmdb::python {
namespace {

namespace chrono = std::chrono;

/// Objects that live as long as the interpreter.
struct Constants {
  py::handle unix_epoch;
  py::handle result;
  py::handle publish_result;
  py::handle reading;
  py::handle outcome;
  py::handle change;
  py::handle number;
  py::handle complex_number;
  py::handle real_number;
};

py::object take_reference(PyObject* object) {
  if (object == nullptr) {
    throw py::error_already_set();
  }
  return py::reinterpret_steal<py::object>(object);
}

const Constants& get_constants() {
  static const Constants constants = [] {
    PyDateTime_IMPORT;
    const auto get_class = [](const char* name) {
      return py::object(py::module_::import("firmdb.records").attr(name)).release();
    };
    const auto get_number_class = [](const char* name) {
      return py::object(py::module_::import("numbers").attr(name)).release();
    };
    py::object epoch = take_reference(PyDateTimeAPI->DateTime_FromDateAndTime(
        1970, 1, 1, 0, 0, 0, 0, PyDateTime_TimeZone_UTC, PyDateTimeAPI->DateTimeType));
    return Constants{epoch.release(),
                     get_class("Result"),
                     get_class("PublishResult"),
                     get_class("Reading"),
                     get_class("Outcome"),
                     get_class("Change"),
                     get_number_class("Number"),
                     get_number_class("Complex"),
                     get_number_class("Real")};
  }();
  return constants;
}

Duration read_timedelta(py::handle delta) {
  // A subclass, such as the Timedelta of pandas 2, can override these and leave the C fields zero.
  const auto read_field = [&](const char* name, int c_field) {
    return PyDelta_CheckExact(delta.ptr()) ? c_field : delta.attr(name).cast<std::int64_t>();
  };
  const chrono::days day_count(read_field("days", PyDateTime_DELTA_GET_DAYS(delta.ptr())));
  if (chrono::abs(day_count) >= chrono::floor<chrono::days>(Duration::max())) {
    throw std::overflow_error("the timedelta does not fit in 64-bit microseconds");
  }
  return day_count +
         chrono::seconds(read_field("seconds", PyDateTime_DELTA_GET_SECONDS(delta.ptr()))) +
         Duration(read_field("microseconds", PyDateTime_DELTA_GET_MICROSECONDS(delta.ptr())));
}

std::int64_t read_integer(py::handle object) {
  const std::int64_t integer = PyLong_AsLongLong(object.ptr());
  if (integer == -1 && PyErr_Occurred() != nullptr) {
    throw py::error_already_set();
  }
  return integer;
}

/// The range of datetime in UTC.
constexpr WallTime kMinTime{chrono::sys_days(chrono::year(1) / 1 / 1).time_since_epoch()};
constexpr WallTime kMaxTime{chrono::sys_days(chrono::year(10'000) / 1 / 1).time_since_epoch() -
                            Duration(1)};

WallTime read_datetime(py::handle object) {
  if (PyDateTime_DATE_GET_TZINFO(object.ptr()) == Py_None) {
    throw py::value_error("a datetime needs a time zone, such as datetime.now(timezone.utc)");
  }
  return WallTime(read_timedelta(object - get_constants().unix_epoch));
}

/// Converts a Decimal, a Fraction or another number that is neither an int nor a float.
Value read_other_number(py::handle object) {
  const py::object rounded = take_reference(PyNumber_Float(object.ptr()));
  const double number = PyFloat_AsDouble(rounded.ptr());
  if (!py::isinstance(object, get_constants().number)) {
    // It has no exact value to compare with.
    return number;
  }
  if ((std::isinf(number) || number == 0) && !object.equal(rounded)) {
    throw std::overflow_error(
        fmt::format("{} is outside the range of a double", std::string(py::repr(object))));
  }
  if (number != std::trunc(number) || std::abs(number) > 0x1p63) {
    return number;
  }
  const py::object integer = take_reference(PyNumber_Long(object.ptr()));
  if (!object.equal(integer)) {
    // The double has lost the fraction, so an integer parameter would accept it.
    return std::string(py::str(object));
  }
  // A double would round an integer in this part of the bigint range.
  return std::abs(number) >= 0x1p53 ? Value(read_integer(integer)) : number;
}

/// These have `__float__`, which drops their imaginary part or their unit.
bool is_complex_or_numpy_time(py::handle object) {
  const std::string_view name = Py_TYPE(object.ptr())->tp_name;
  return name == "numpy.timedelta64" || name == "numpy.datetime64" ||
         (py::isinstance(object, get_constants().complex_number) &&
          !py::isinstance(object, get_constants().real_number));
}

Value to_value(py::handle object) {
  PyObject* const pointer = object.ptr();
  if (object.is_none()) {
    return Null{};
  }
  if (PyBool_Check(pointer) ||
      std::string_view(Py_TYPE(pointer)->tp_name).starts_with("numpy.bool")) {
    return object.cast<bool>();
  }
  if (PyIndex_Check(pointer) != 0) {
    return read_integer(object);
  }
  if (PyUnicode_Check(pointer)) {
    return std::string(py::reinterpret_borrow<py::str>(object));
  }
  if (PyDateTime_Check(pointer)) {
    return read_datetime(object);
  }
  if (PyDelta_Check(pointer)) {
    return read_timedelta(object);
  }
  if (PyFloat_Check(pointer)) {
    return PyFloat_AsDouble(pointer);
  }
  if (PyNumber_Check(pointer) != 0 && !is_complex_or_numpy_time(object)) {
    return read_other_number(object);
  }
  throw py::type_error(fmt::format("FirmDB has no type for {}", Py_TYPE(pointer)->tp_name));
}

py::object to_timedelta(Duration duration) {
  const auto day_count = chrono::floor<chrono::days>(duration);
  const auto second_count = chrono::floor<chrono::seconds>(duration - day_count);
  return take_reference(PyDelta_FromDSU(day_count.count(), second_count.count(),
                                        (duration - day_count - second_count).count()));
}

// These two never fail, because the outcome of a rejected call has its arguments as they were sent.
py::object to_datetime(WallTime time) {
  return get_constants().unix_epoch +
         to_timedelta(std::clamp(time, kMinTime, kMaxTime).time_since_epoch());
}

py::object to_text(const std::string& text) {
  return take_reference(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "replace"));
}

py::tuple to_tuple(const Row& row) {
  const auto convert = []<typename T>(const T& value) -> py::object {
    if constexpr (std::is_same_v<T, WallTime>) {
      return to_datetime(value);
    } else if constexpr (std::is_same_v<T, Duration>) {
      return to_timedelta(value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      return to_text(value);
    } else {
      return py::cast(value);
    }
  };
  py::tuple tuple(row.size());
  for (std::size_t index = 0; index < row.size(); ++index) {
    tuple[index] = std::visit(convert, row[index]);
  }
  return tuple;
}

py::object to_reading(const ReadingUse& reading) {
  return get_constants().reading(to_text(reading.table), to_tuple(reading.key),
                                 to_datetime(reading.sampled_at), to_datetime(reading.expires_at),
                                 reading.is_last_known());
}

template <typename Integer>
py::tuple to_integers(const std::vector<Integer>& numbers) {
  py::list integers;
  for (const std::size_t number : numbers) {
    integers.append(number);
  }
  return {integers};
}

std::optional<std::string> format_id(std::optional<TransactionId> id) {
  return id ? std::optional(to_string(*id)) : std::nullopt;
}

Value to_argument(py::handle object) {
  return py::isinstance<py::list>(object) ? program::format_array(to_row(object))
                                          : to_value(object);
}

Row convert_values(py::handle values, Value (*convert)(py::handle)) {
  if (py::isinstance<py::str>(values) || py::isinstance<py::bytes>(values) ||
      py::isinstance<py::dict>(values) || PyAnySet_Check(values.ptr())) {
    throw py::type_error(
        fmt::format("expected a tuple or list of values, not {}", Py_TYPE(values.ptr())->tp_name));
  }
  Row row;
  row.reserve(py::len_hint(values));
  for (const py::handle value : values) {
    row.push_back(convert(value));
  }
  return row;
}

}  // namespace

void initialize_conversions() { get_constants(); }

Row to_row(py::handle values) { return convert_values(values, to_value); }

Row to_arguments(py::handle values) { return convert_values(values, to_argument); }

std::vector<Row> to_rows(py::handle rows) {
  std::vector<Row> converted;
  for (const py::handle row : rows) {
    converted.push_back(to_row(row));
  }
  return converted;
}

Duration to_duration(double seconds) {
  constexpr double kMaxSeconds = 86'400;
  if (!(seconds >= 0 && seconds <= kMaxSeconds)) {
    throw py::value_error(fmt::format("timeout {} is outside 0 to {} s", seconds, kMaxSeconds));
  }
  return chrono::round<Duration>(chrono::duration<double>(seconds));
}

py::list to_python(const std::vector<Row>& rows) {
  py::list list;
  for (const Row& row : rows) {
    list.append(to_tuple(row));
  }
  return list;
}

py::object to_python(const ResultSet& result, TransactionId id) {
  py::list columns;
  for (const ResultColumn& column : result.columns) {
    columns.append(to_text(column.name));
  }
  return get_constants().result(columns, to_python(result.rows), result.affected_row_count,
                                to_string(id), to_integers(result.skipped_sites));
}

py::object to_python(const Decision& commit, TransactionId id) {
  py::object result = to_python(commit.result, id);
  if (std::ranges::any_of(commit.readings, &ReadingUse::is_last_known)) {
    py::list readings;
    for (const ReadingUse& reading : commit.readings) {
      if (reading.is_last_known()) {
        readings.append(to_reading(reading));
      }
    }
    result.attr("last_known_readings") = py::tuple(readings);
  }
  return commit.error.reason != Reason::kResultUnavailable
             ? result
             : py::module_::import("firmdb.unavailable_result")
                   .attr("UnavailableResult")(result, to_text(commit.error.message));
}

py::object to_python(const PublishResult& result) {
  return get_constants().publish_result(
      result.accepted_count, result.ignored_count, result.rejected_count,
      result.unacknowledged_count, to_integers(result.unconfirmed_indexes),
      to_integers(result.unreachable_sites), result.expired_count);
}

py::object to_python(const Outcome& outcome, std::optional<std::uint64_t> sequence) {
  const auto& [info, firing_reading, decision] = outcome;
  py::list readings;
  for (const ReadingUse& reading : decision.readings) {
    readings.append(to_reading(reading));
  }
  return get_constants().outcome(
      sequence, to_string(info.id), to_string(decision.status), to_string(decision.error.reason),
      to_text(decision.error.message), format_id(info.parent), to_text(info.rule),
      to_text(info.procedure), to_tuple(info.arguments), info.criticality,
      to_datetime(info.event_time), to_datetime(info.deadline), to_datetime(decision.decided_at),
      static_cast<std::uint64_t>(decision.timestamp),
      firing_reading ? to_reading(*firing_reading) : py::none(), readings,
      to_integers(decision.result.skipped_sites),
      decision.result.columns.empty() ? py::none() : to_python(decision, info.id));
}

py::object to_python(const Change& change, std::uint64_t sequence) {
  return get_constants().change(
      sequence, to_string(change.transaction), static_cast<std::uint64_t>(change.timestamp),
      to_datetime(change.deadline), to_text(change.table), change.is_delete, to_tuple(change.row));
}

}  // namespace firmdb::python
