// Converts between Python objects and FirmDB values. Every function needs the GIL.
#pragma once

#include <pybind11/pybind11.h>

#include "firmdb/client_types.h"

namespace firmdb::python {

namespace py = pybind11;

/// Must run before the other functions.
void initialize_conversions();

/// Raise TypeError, ValueError or OverflowError for what FirmDB cannot store.
Row to_row(py::handle values);
/// A list among `values` becomes the literal of an array.
Row to_arguments(py::handle values);
std::vector<Row> to_rows(py::handle rows);
Duration to_duration(double seconds);

/// Rows become tuples, and structs become the classes of firmdb.records.
py::list to_python(const std::vector<Row>& rows);
py::object to_python(const ResultSet& result, TransactionId id);
/// Returns the result of `commit`.
py::object to_python(const Decision& commit, TransactionId id);
py::object to_python(const PublishResult& result);
py::object to_python(const Outcome& outcome, std::optional<std::uint64_t> sequence = std::nullopt);
py::object to_python(const Change& change, std::uint64_t sequence);

}  // namespace firmdb::python
