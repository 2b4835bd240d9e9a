#include "inquiry/custody/item_log.h"

#include <bit>

#include "archive/store.h"
#include "common/base/text.h"

namespace meshtime::inquiry {
namespace {

constexpr Table kIndexTable{'Q'};
/// A power of two, so that each row is a branch of the tree.
constexpr std::size_t kItemsInRow = 256;
constexpr std::size_t kRowsAtOnce = 16;

std::optional<Summary> joined(const std::optional<Summary>& left, const std::optional<Summary>& right) {
  return left && right ? root_of(std::array{*left, *right}) : left ? left : right;
}

std::optional<Summary> root_if_any(std::span<const Summary> items) {
  return items.empty() ? std::nullopt : std::optional(root_of(items));
}

Bytes row_key(DeviceId device, std::size_t row) {
  Writer key;
  key.raw(device_key(kProofTable, device));
  key.word(std::uint64_t{row * kItemsInRow});
  return key.take();
}

Bytes page_key(DeviceId device, const Page& page) {
  Writer key;
  key.raw(device_key(kAccountTable, device));
  key.raw(page.root.digest);
  return key.take();
}

std::vector<Summary> items_in(ByteView row) {
  std::vector<Summary> items;
  items.reserve(kItemsInRow);
  for (Reader in(row); !in.rest().empty();) items.push_back(read_summary(in));
  return items;
}

Bytes compressed(std::span<const Summary> items) {
  Writer row;
  row.reserve(items.size_bytes());
  for (const Summary& item : items) write_summary(row, item);
  return archive::compress(row.view());
}

}  // namespace

NewItems::NewItems(const std::function<void(const ItemVisitor&)>& list, const Put& put) {
  std::vector<Summary> row;
  const auto end_row = [&] {
    put ? put(roots_.size(), row) : rows_.emplace_back(compressed(row)).shrink_to_fit();
    roots_.push_back(root_of(row));
    row.clear();
  };
  list([&](const Summary& item) {
    row.push_back(item);
    if (row.size() == kItemsInRow) end_row();
  });
  if (!row.empty()) end_row();
}

std::vector<Summary> NewItems::row(std::size_t number) const {
  return items_in(archive::decompress(rows_.at(number)));
}

/// Opens only the branches that may have something to show.
class ItemLog::Prover {
 public:
  Prover(const ItemLog& log, DeviceId device, const NewItems& next, const Showing& showing)
      : log_(log), device_(device), next_(next), showing_(showing) {}

  /// Absent if those seals have no item of the device.
  [[nodiscard]] std::optional<Branch> seals(std::size_t first, std::size_t end) const {
    if (end <= log_.size()) {
      const auto whole = log_.node(device_, first, end, std::nullopt);
      if (!whole || !may_show(*whole)) return whole ? std::optional(cut_off(*whole)) : std::nullopt;
    }
    if (end - first > 1) {
      const std::size_t middle = first + std::bit_floor(end - first - 1);
      return both(seals(first, middle), seals(middle, end));
    }
    return rows(first, first == log_.size() ? next_.roots() : log_.index(first, device_).rows, 0);
  }

 private:
  [[nodiscard]] bool may_show(const Summary& branch) const {
    return branch.needed(showing_.selection, device_) || showing_.held_reach == kAllTime ||
           std::max(branch.reach.earliest, showing_.held_reach.earliest) <=
               std::min(branch.reach.latest, showing_.held_reach.latest);
  }

  [[nodiscard]] std::optional<Branch> both(const std::optional<Branch>& left,
                                           const std::optional<Branch>& right) const {
    return left && right ? join_branches(*left, *right, showing_.selection, device_) : left ? left : right;
  }

  [[nodiscard]] std::optional<Branch> items(std::span<const Summary> leaves) const {
    if (leaves.empty()) return std::nullopt;
    return prove_items(leaves, showing_.held, showing_.selection, device_);
  }

  [[nodiscard]] std::optional<Branch> rows(std::size_t seal, std::span<const Summary> roots,
                                           std::size_t first) const {
    if (roots.empty()) return std::nullopt;
    if (roots.size() > 1) {
      const std::size_t left = std::bit_floor(roots.size() - 1);
      return both(rows(seal, roots.first(left), first), rows(seal, roots.subspan(left), first + left));
    }
    if (!may_show(roots[0])) return cut_off(roots[0]);
    if (seal == log_.size()) return items(next_.row(first));
    const std::vector<Row> stored = log_.read(seal, keys_under(row_key(device_, first), 1));
    return stored.empty() ? std::nullopt : items(items_in(archive::decompress(stored[0].value)));
  }

  const ItemLog& log_;
  DeviceId device_;
  const NewItems& next_;
  const Showing& showing_;
};

ItemLog ItemLog::followed_by(const std::filesystem::path& seal) const {
  ItemLog longer = *this;
  longer.files_.emplace_back(std::make_shared<File>())->path = seal / kItemsFile;
  return longer;
}

std::vector<Row> ItemLog::read(std::size_t seal, const KeyRange& range) const {
  File& file = *files_.at(seal);
  const std::lock_guard lock(file.mutex);
  if (!file.rows && seal >= archive::most_kept_open()) return StoredRows(file.path).view()(range);
  return (file.rows ? *file.rows : file.rows.emplace(file.path)).view()(range);
}

std::vector<Row> ItemLog::index_rows(std::size_t seal, DeviceId device) const {
  return read(seal, keys_under(device_key(kIndexTable, device), 1));
}

ItemLog::Index ItemLog::index(std::size_t seal, DeviceId device) const {
  Index found;
  found.peaks.resize(static_cast<std::size_t>(std::countr_zero(seal + 1)) + 1);
  for (const Row& row : index_rows(seal, device)) {
    Reader in(row.value);
    for (std::optional<Summary>& peak : found.peaks) {
      if (in.byte() != 0) peak = read_summary(in);
    }
    while (!in.rest().empty()) found.rows.push_back(read_summary(in));
  }
  return found;
}

ItemLog::Index ItemLog::next_index(DeviceId device, const NewItems& next) const {
  Index made{.rows = next.roots()};
  const std::size_t end = size() + 1;
  for (std::size_t seals = 1; end % seals == 0; seals *= 2)
    made.peaks.push_back(node(device, end - seals, end, root_if_any(made.rows)));
  return made;
}

std::optional<Summary> ItemLog::node(DeviceId device, std::size_t first, std::size_t end,
                                     const std::optional<Summary>& next) const {
  if (end <= size())
    return index(end - 1, device).peaks.at(static_cast<std::size_t>(std::countr_zero(end - first)));
  if (end - first == 1) return next;
  const std::size_t middle = first + std::bit_floor(end - first - 1);
  return joined(node(device, first, middle, next), node(device, middle, end, next));
}

std::optional<Summary> ItemLog::root(DeviceId device, const NewItems& next) const {
  return node(device, 0, size() + 1, root_if_any(next.roots()));
}

Row ItemLog::index_row(DeviceId device, const NewItems& next) const {
  const Index made = next_index(device, next);
  Writer index;
  for (const std::optional<Summary>& peak : made.peaks) {
    index.byte(peak ? 1 : 0);
    if (peak) write_summary(index, *peak);
  }
  for (const Summary& root : made.rows) write_summary(index, root);
  return {device_key(kIndexTable, device), index.take()};
}

bool ItemLog::items(std::size_t seal, DeviceId device, const ItemVisitor& visit) const {
  const bool is_bare = index_rows(seal, device).empty();
  bool is_in_place = true;
  std::size_t count = 0;
  KeyRange rest = keys_under(device_key(kProofTable, device), kRowsAtOnce);
  for (std::vector<Row> rows = read(seal, rest); !rows.empty(); rows = read(seal, rest)) {
    rest.from = key_after(rows.back().key);
    for (const Row& row : rows) {
      const std::vector<Summary> its = items_in(is_bare ? row.value : archive::decompress(row.value));
      is_in_place = is_in_place && count % kItemsInRow == 0 &&
                    row.key == row_key(device, count / kItemsInRow) && !its.empty() &&
                    its.size() <= kItemsInRow;
      count += its.size();
      for (const Summary& item : its) visit(item);
    }
  }
  return is_in_place;
}

bool ItemLog::last_items(DeviceId device, const std::optional<Summary>& root,
                         const ItemVisitor& visit) const {
  ItemLog earlier = *this;
  earlier.files_.pop_back();
  bool is_in_place = false;
  const auto list = [&](const ItemVisitor& take) {
    is_in_place = items(size() - 1, device, [&](const Summary& item) {
      take(item);
      visit(item);
    });
  };
  const NewItems own(list, [](std::size_t, std::span<const Summary>) {});
  if (earlier.root(device, own) != root) return false;
  // The seals of releases up to 0.4 have no index, and no seal extends one.
  const std::vector<Row> index = index_rows(size() - 1, device);
  if (index.empty()) return size() == 1 || !root;
  return is_in_place && index[0].value == earlier.index_row(device, own).value;
}

void ItemLog::all_items(DeviceId device, const ItemVisitor& visit) const {
  for (std::size_t seal = 0; seal < size(); ++seal) items(seal, device, visit);
}

std::string ItemLog::text_of(DeviceId device, const Page& page) const {
  const std::vector<Row> rows =
      page.seal < size() ? read(page.seal, keys_under(page_key(device, page), 1)) : std::vector<Row>();
  return rows.empty() ? "" : std::string(as_text(archive::decompress(rows[0].value)));
}

Row ItemLog::row_for(DeviceId device, const Page& page) {
  return {page_key(device, page),
          archive::compress(bytes_of(inquiry::text_of(statements_of(device, *page.content))))};
}

Row ItemLog::row_for(DeviceId device, std::size_t row, std::span<const Summary> items) {
  return {row_key(device, row), compressed(items)};
}

std::set<Digest> ItemLog::needed(DeviceId device, const NewItems& next, const Selection& selection) const {
  std::set<Digest> digests;
  const std::set<Digest> none;
  const auto proven =
      open_proof(prove(device, next, {selection, none, Summary{}.reach})).value_or(ProvenItems());
  for (const Summary& item : proven.ends) {
    if (item.needed(selection, device)) digests.insert(item.digest);
  }
  return digests;
}

Bytes ItemLog::prove(DeviceId device, const NewItems& next, const Showing& showing) const {
  const auto prove_by = [&](const Showing& each) {
    return Prover(*this, device, next, each).seals(0, size() + 1).value_or(Branch()).proof;
  };
  Bytes proof = prove_by(showing);
  std::set<Digest> unseen = showing.held;
  for (const auto proven = open_proof(proof).value_or(ProvenItems()); const Summary& end : proven.ends)
    unseen.erase(end.digest);
  return unseen.empty() ? proof : prove_by({showing.selection, showing.held, kAllTime});
}

}  // namespace meshtime::inquiry
