// The CSV files of an output folder. docs/formats-lab.md gives their columns.
#pragma once

#include "lab/check/analysis.h"
#include "lab/check/table_writer.h"

namespace meshtime::check {

TableWriter open_answers(const std::filesystem::path& folder);
void write_row(TableWriter& answers, const AnswerRow& row);
/// stamps.csv, outlooks.csv, flags.csv, cleared.csv and faults.csv.
void write_tables(const Outcome& outcome, const std::filesystem::path& folder);
/// timeline.csv and devices.csv.
void write_tables(const Analysis& analysis, const std::filesystem::path& folder);

/// Appends the rows of a folder's tables. Throws BadInput, naming the file, the row and the cause.
void read_tables(const std::filesystem::path& folder, Outcome& outcome);

}  // namespace meshtime::check
