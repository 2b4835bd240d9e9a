// Writes that are in a store's commit log, and not yet in its database.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "host/store/database.h"

namespace meshtime {

class Changes {
 public:
  /// A request's erases and puts, as the commit log keeps them. Several may be laid end to end.
  static Bytes encode(const DiskRequest& request);
  /// Takes on what `encode` made.
  void replay(ByteView encoded);

  /// The database's rows as they are after these changes. `database` may be null.
  std::vector<Row> read(Database* database, const KeyRange& range, std::vector<Bytes>& damaged) const;
  /// Commits the changes, erases first, in transactions of at most `step` rows.
  void write_to(Database& database, std::size_t step) const;

  [[nodiscard]] bool empty() const { return rows_.empty(); }
  [[nodiscard]] std::size_t size() const { return rows_.size(); }
  [[nodiscard]] std::size_t erases() const { return erases_; }
  /// About how much the puts will add to the database.
  [[nodiscard]] std::uint64_t growth() const { return growth_; }

 private:
  std::map<std::string, std::optional<Bytes>> rows_;  ///< With no value, the row is erased.
  std::size_t erases_ = 0;
  std::uint64_t growth_ = 0;
};

}  // namespace meshtime
