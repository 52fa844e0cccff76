package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
)

var byteOrderMark = []byte("\uFEFF")

// Load reads and parses a workload file, and also returns its JSON text.
func Load(path string) (*Workload, []byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, fmt.Errorf("read workload: %w", err)
	}
	parsed, err := Parse(data)
	if err != nil {
		return nil, nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return parsed, bytes.TrimPrefix(data, byteOrderMark), nil
}

// Parse decodes and validates a workload. A missing field, an unknown field
// and a field that has no meaning for its operation or action are errors.
func Parse(data []byte) (*Workload, error) {
	type plain Workload
	w := &Workload{}
	err := decodeObject(bytes.TrimPrefix(data, byteOrderMark), (*plain)(w), "the workload", fieldSet{
		required: "name seed duration_s organization_count network streams limits",
		optional: "running node_resources quota history synthetic_tag_count watchers faults",
	})
	if err != nil {
		return nil, err
	}
	if w.OrganizationCount < 1 || w.OrganizationCount > MaxOrganizations {
		return nil, fmt.Errorf("organization_count is %d, expected 1 to %d", w.OrganizationCount, MaxOrganizations)
	}
	w.setDefaults()
	if err := w.validate(); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Workload) setDefaults() {
	all := w.listAll()
	defaultToAll := func(selector *Selector) {
		if *selector == nil {
			*selector = all
		}
	}
	defaultToAll(&w.Running)
	for i := range w.Streams {
		defaultToAll(&w.Streams[i].TargetCreators)
	}
	for i := range w.Faults {
		defaultToAll(&w.Faults[i].Others)
	}
	for i := range w.Limits {
		defaultToAll(&w.Limits[i].Organizations)
		defaultToAll(&w.Limits[i].Observers)
		if math.IsNaN(float64(w.Limits[i].To)) {
			w.Limits[i].To = w.Duration
		}
	}
}

// fieldSet holds space-separated field names.
type fieldSet struct{ required, optional string }

func (f fieldSet) extend(other fieldSet) fieldSet {
	return fieldSet{f.required + " " + other.required, f.optional + " " + other.optional}
}

// decodeObject decodes a JSON object into target and checks its field names.
func decodeObject(data []byte, target any, description string, fields fieldSet) error {
	var present map[string]json.RawMessage
	if err := json.Unmarshal(data, &present); err != nil {
		return fmt.Errorf("%s is not a JSON object: %w", description, err)
	}
	known := strings.Fields(fields.required + " " + fields.optional)
	for _, name := range slices.Sorted(maps.Keys(present)) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s has the unknown field %q; its fields are %s", description, name, strings.Join(known, ", "))
		}
	}
	for name := range strings.FieldsSeq(fields.required) {
		if value, isPresent := present[name]; !isPresent || string(value) == "null" {
			return fmt.Errorf("%s lacks the field %q", description, name)
		}
	}
	return json.Unmarshal(data, target)
}

// decodeVariant is decodeObject for an object whose fields depend on the value of the field key.
func decodeVariant[K ~string](data []byte, target any, key string, common fieldSet, variants map[K]fieldSet) error {
	var present map[string]any
	if err := json.Unmarshal(data, &present); err != nil {
		return fmt.Errorf("expected an object with the field %q: %w", key, err)
	}
	name, _ := present[key].(string)
	fields, isKnown := variants[K(name)]
	if !isKnown {
		return fmt.Errorf("%s is %q, expected one of %v", key, name, slices.Sorted(maps.Keys(variants)))
	}
	return decodeObject(data, target, fmt.Sprintf("the %s %q", key, name), common.extend(fields))
}

// decodeTuple decodes a JSON array of exactly length numbers.
func decodeTuple(data []byte, length int, format string) ([]float64, error) {
	var values []float64
	if json.Unmarshal(data, &values) != nil || len(values) != length || slices.Min(values) < 0 {
		return nil, fmt.Errorf("%s does not have the form %s with non-negative numbers", data, format)
	}
	return values, nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *Resources) UnmarshalJSON(data []byte) error {
	type plain Resources
	return decodeObject(data, (*plain)(r), "node_resources", fieldSet{required: "cores memory_gib"})
}

// UnmarshalJSON implements json.Unmarshaler.
func (q *Quota) UnmarshalJSON(data []byte) error {
	type plain Quota
	return decodeObject(data, (*plain)(q), "quota", fieldSet{required: "base_mib kib_per_s"})
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Segment) UnmarshalJSON(data []byte) error {
	type plain Segment
	return decodeObject(data, (*plain)(s), "a history segment", fieldSet{
		required: "creators block_count span_s payload_bytes",
		optional: "zipf erased_fraction missing_at full_ranges tag_count",
	})
}

var operationFields = map[Operation]fieldSet{
	Append:      {required: "payload_bytes", optional: "payload_pool reference_fraction tag_count"},
	Decide:      {required: "payload_bytes"},
	ReadBlock:   {},
	ReadContent: {},
	Scan:        {required: "scan_length"},
	Erase:       {},
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Stream) UnmarshalJSON(data []byte) error {
	type plain Stream
	*s = Stream{Arrival: ArrivalPoisson, BatchSize: 1, TargetAge: AgeRange{Max: Seconds(math.Inf(1))}}
	return decodeVariant(data, (*plain)(s), "operation", fieldSet{
		required: "operation organizations rate",
		optional: "zipf arrival batch_size target_creators target_age_s",
	}, operationFields)
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Watchers) UnmarshalJSON(data []byte) error {
	type plain Watchers
	*w = Watchers{Nodes: []int{0, 1, 2}, Count: 1}
	common := fieldSet{required: "feed organizations", optional: "nodes count"}
	return decodeVariant(data, (*plain)(w), "feed", common, map[Feed]fieldSet{BlockFeed: {}, DecisionFeed: {}})
}

// UnmarshalJSON accepts [min, max], where a max of null is unbounded.
func (a *AgeRange) UnmarshalJSON(data []byte) error {
	var bounds []*Seconds
	if json.Unmarshal(data, &bounds) != nil || len(bounds) != 2 || bounds[0] == nil {
		return fmt.Errorf("target_age_s is %s, expected [min, max]", data)
	}
	a.Min = *bounds[0]
	if bounds[1] != nil {
		a.Max = *bounds[1]
	}
	return nil
}

var actionFields = map[Action]fieldSet{
	Kill:        {optional: "nodes"},
	Pause:       {optional: "nodes"},
	PowerLoss:   {optional: "nodes"},
	Wipe:        {optional: "nodes"},
	Rollback:    {required: "age_s", optional: "nodes"},
	Corrupt:     {required: "count", optional: "nodes"},
	Upgrade:     {optional: "nodes"},
	Partition:   {optional: "nodes others"},
	Degrade:     {optional: "nodes delay_ms mbit_s"},
	Throttle:    {required: "share", optional: "nodes gap_ms"},
	Equivocate:  {required: "count", optional: "nodes depth recipients"},
	Withhold:    {optional: "nodes"},
	Forge:       {required: "count", optional: "nodes"},
	Flood:       {optional: "nodes"},
	ImportForks: {required: "count offender", optional: "nodes"},
}

// UnmarshalJSON implements json.Unmarshaler.
func (f *Fault) UnmarshalJSON(data []byte) error {
	type plain Fault
	*f = Fault{Depth: 1, GapMS: [2]float64{5, 40}}
	return decodeVariant(
		data,
		(*plain)(f),
		"action",
		fieldSet{required: "at_s duration_s action organizations"},
		actionFields,
	)
}

var metricFields = map[Metric]fieldSet{
	AckMS: {}, ReadMS: {}, ScanMS: {}, EraseMS: {}, DecisionMS: {}, WatchMS: {},
	VisibilityMS: {optional: "scope beyond_best_path"}, DuplicateCount: {},
	CatchUpSeconds: {}, ProofSeconds: {}, ForkBlockCount: {}, ResidualCount: {},
	CPUCores: {}, MemoryMiB: {}, StoredMiB: {}, ReceivedBytesPerSecond: {}, SyncBytesPerBlock: {},
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *Limit) UnmarshalJSON(data []byte) error {
	type plain Limit
	*l = Limit{Statistic: "max", Scope: LastNode, To: Seconds(math.NaN())}
	return decodeVariant(data, (*plain)(l), "metric", fieldSet{
		required: "metric at_most",
		optional: "statistic from_s to_s organizations observers",
	}, metricFields)
}
