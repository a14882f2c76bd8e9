#include "part/rollup/cell_section.h"

#include "part/codec/integer_codec.h"
#include "part/codec/text_codec.h"

namespace wintrail::columnar {

uint32_t CellWriter::find_cell(MinuteSlot slot, uint32_t row_class) {
  const auto [entry, is_new] = cell_indexes_.try_emplace({slot, row_class}, cells_.size());
  if (is_new) cells_.push_back({slot, row_class});
  return entry->second;
}

void CellWriter::drop_service_cells() {
  cells_.clear();
  cell_indexes_.clear();
}

std::span<const uint32_t> CellWriter::finish_service(std::string_view service) {
  const Buffer<uint32_t> order = list_indexes(cells_.size());
  std::ranges::sort(order, {}, [&](uint32_t index) { return std::pair(cells_[index].slot, cells_[index].row_class); });
  services_.push_back(service);
  cell_counts_.push_back(cells_.size());
  cell_map_.resize(cells_.size());
  service_slots_.clear();
  for (const uint32_t index : order) {
    const Cell& cell = cells_[index];
    cell_map_[index] = get_cell_count();
    if (service_slots_.empty() || service_slots_.back() != cell.slot) service_slots_.push_back(cell.slot);
    slot_steps_.push_back(encode_zigzag<uint32_t>(cell.slot - std::exchange(last_slot_, cell.slot)));
    cell_classes_.push_back(cell.row_class);
    row_counts_.push_back(cell.row_count);
    low_byte_counts_.push_back(cell.byte_count);
    high_byte_counts_.push_back(cell.byte_count >> 32);
  }
  drop_service_cells();
  return cell_map_;
}

size_t CellWriter::get_weight() const {
  return classes_.get_strings().bytes.size() + services_.bytes.size() + (8 * services_.size()) +
         (20 * get_cell_count());
}

void CellWriter::write_section(ByteBuffer& output) const {
  write_strings(output, classes_.get_strings(), Effort::kHigh);
  write_integers(output, classes_.get_tags(), Effort::kLow);
  write_strings(output, services_, Effort::kHigh);
  for (const Buffer<uint32_t>* column :
       {&cell_counts_, &slot_steps_, &cell_classes_, &row_counts_, &low_byte_counts_, &high_byte_counts_}) {
    write_integers(output, *column, Effort::kHigh);
  }
}

RollupCells::RollupCells(const PartInput& file, const RollupEntry& entry) {
  ByteReader input = entry.read_section(file, kCellSection, bytes_);
  read_strings(input, kMaxRollupElementCount, levels);
  tags.resize(levels.size());
  read_integers(input, tags);
  check_format(ClassTag::decode(find_max_value(tags)).format <= MessageFormat::kTextWithoutPairs &&
                   find_max_value(tags) < ClassTag::kValueCount,
               "a row class has an unknown tag");
  read_strings(input, kMaxRollupElementCount, services);
  check_format(
      services.size() > 0 && services[0] == entry.first_service && services[services.size() - 1] == entry.last_service,
      "the services of a rollup disagree with its entry");
  cell_offsets = read_offsets(input, services.size(), kMaxRollupElementCount);
  const Buffer<uint32_t> slot_steps(cell_offsets.back());
  slots.resize(slot_steps.size());
  classes.resize(slot_steps.size());
  row_counts.resize(slot_steps.size());
  read_integers(input, slot_steps);
  read_integers(input, classes);
  read_integers(input, row_counts);
  check_format(classes.empty() || find_max_value(classes) < levels.size(), "a cell refers to no row class");
  uint32_t slot = 0;
  for (size_t cell = 0; cell < slots.size(); ++cell)
    slots[cell] = static_cast<MinuteSlot>(slot += decode_zigzag(slot_steps[cell]));
  byte_count_input_ = input;
}

size_t RollupCells::estimate_memory_bytes() const {
  return bytes_.size() + levels.bytes.size() + services.bytes.size() + (8 * (levels.size() + services.size())) +
         (12 * get_cell_count());
}

Buffer<uint64_t> RollupCells::read_byte_counts() const {
  const Buffer<uint32_t> low_halves(get_cell_count());
  const Buffer<uint32_t> high_halves(get_cell_count());
  ByteReader input = byte_count_input_;
  read_integers(input, low_halves);
  read_integers(input, high_halves);
  Buffer<uint64_t> byte_counts(get_cell_count());
  std::ranges::transform(low_halves, high_halves, byte_counts.begin(),
                         [](uint32_t low, uint64_t high) { return (high << 32) | low; });
  return byte_counts;
}

}  // namespace wintrail::columnar
