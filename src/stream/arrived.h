// The stamps that have reached an archive, checked, in their order of arrival.
#pragma once

#include "device/record/tries.h"
#include "inquiry/judge/judge.h"
#include "stream/position.h"

namespace meshtime::stream {

struct Arrived {
  Position position;  ///< Just after it.
  StampId id;
  DeviceId issuer = 0;  ///< See `issuer_now`.
  Stamp stamp;          ///< Its answer is empty if its evidence does not bear that out.
  std::shared_ptr<const Entry> entry;
  std::optional<SignatureCheck> signature;  ///< Absent unless the stamp verifies.
  inquiry::Judgement verdict;               ///< Why it does not; or else see `Docket::judge`.
  bool is_judged = false;                   ///< By an archive that held it.
  std::uint64_t count = 0;                  ///< Of its arrival. Zero if it was looked up.
  BootId start = 0;              ///< That in which it was made, or the earlier one whose capture it signs.
  bool is_fork = false;          ///< Another entry came first under the same id.
  std::vector<EventName> names;  ///< By its retry keys, if it is soundly signed.
};

struct Batch {
  std::vector<Arrived> stamps;
  /// With their issuers, the tries that the archive was told of and lacked.
  std::vector<std::pair<DeviceId, KeyedStamp>> absent;
  archive::Cursor start;
  archive::Cursor end;        ///< The same as its start only at the archive's end.
  std::uint64_t skipped = 0;  ///< Items that are retired, lost or unreadable.
  std::uint64_t mended = 0;   ///< Those of them that were lost from a file which has been mended.
};

enum class Entries : std::uint8_t { all, with_keys };

/// Some thousands at most. Throws archive::UnknownCursor.
Batch read_batch(const inquiry::Archive& archive, archive::Cursor after, std::size_t threads,
                 const inquiry::CoverBook& covers, Entries wanted = Entries::all);

/// Those that the archive holds. Stamps of one entry are best given together.
std::vector<Arrived> look_up(const inquiry::Archive& archive, const inquiry::CoverBook& covers,
                             const std::vector<StampId>& ids);

/// Cautions an event if `rival`, another try of it, is proven earlier or is not in the archive.
void heed_rival(const inquiry::Archive& archive, const inquiry::CoverBook& covers, const StampId& rival,
                Arrived& event);

}  // namespace meshtime::stream
