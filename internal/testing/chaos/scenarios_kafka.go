package chaos

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/testing/chaos/kafkaload"
)

const (
	// figureKafkaRecovery is the longest time from a fault until every Kafka producer, consumer and group has made progress.
	figureKafkaRecovery     = "kafka_recovery_ms"
	figureKafkaAcknowledged = "kafka_acknowledged_count"
	figureKafkaRedelivered  = "kafka_redelivery_count"

	// kafkaProgressTimeout covers several of the clients' request timeouts in a row.
	kafkaProgressTimeout = time.Minute
	kafkaSeedCount       = 3
)

var kafkaScenarios = []Scenario{
	newKafkaScenario("kafka-leader-fails", "the leader", func(*kafkaload.Load) selector { return selectLeader }),
	newKafkaScenario("kafka-gateway-fails", "a producer's gateway", selectKafkaServer(kmsg.Produce)),
	newKafkaScenario("kafka-follower-fails", "a consumer's follower", selectKafkaServer(kmsg.Fetch)),
	newKafkaScenario("kafka-coordinator-fails", "a group's coordinator", selectKafkaServer(kmsg.OffsetCommit)),
}

// newKafkaScenario heals each fault only after all Kafka clients have made progress despite it.
func newKafkaScenario(name, subject string, buildSelector func(*kafkaload.Load) selector) Scenario {
	return Scenario{
		Name: name, Description: "Under Kafka producers, consumers and groups, " + subject + " is paused, killed and stopped in turn.",
		steps: []step{runUnderKafkaLoad(func(load *kafkaload.Load) (steps []step) {
			for _, injected := range []fault{pause, kill, terminate} {
				steps = append(steps,
					expectKafkaProgress(load), injectFault(injected, buildSelector(load)), measureKafkaRecovery(load),
					healMembers(selectAllMembers), expectReadyCluster, sleepFor(time.Second))
			}
			return steps
		})},
	}
}

// selectKafkaServer selects the member that next answers a request of the API.
func selectKafkaServer(key kmsg.Key) func(*kafkaload.Load) selector {
	return func(load *kafkaload.Load) selector {
		return func(r *run) []string {
			ctx, cancel := context.WithTimeout(r.ctx, kafkaProgressTimeout)
			defer cancel()
			address := load.WaitForServingAddress(ctx, key)
			return filterNames(selectAllMembers(r), func(name string) bool { return address != "" && r.cluster.GetMember(name).KafkaAddress == address })
		}
	}
}

func runUnderKafkaLoad(buildSteps func(*kafkaload.Load) []step) step {
	return func(r *run) (err error) {
		config := kafkaload.Config{Credentials: r.cluster.GetClientSource()}
		for _, member := range r.cluster.ListMembers() {
			if member.KafkaAddress != "" && len(config.Seeds) < kafkaSeedCount {
				config.Seeds = append(config.Seeds, member.KafkaAddress)
			}
		}
		if config.Reference, err = client.New(client.Config{Servers: r.listVoterAddresses(), Timeout: progressTimeout, Credentials: config.Credentials}); err != nil {
			return err
		}
		defer config.Reference.Close()
		load, err := kafkaload.Start(r.ctx, config)
		if err != nil {
			return err
		}
		defer load.Close()
		if err := composeSteps(buildSteps(load)...)(r); err != nil {
			return err
		}
		r.logf("check  the Kafka clients' record")
		ctx, cancel := context.WithTimeout(r.ctx, kafkaProgressTimeout)
		defer cancel()
		result, err := load.Finish(ctx)
		r.result.Figures[figureKafkaAcknowledged] += Figure(result.AcknowledgedCount)
		r.result.Figures[figureKafkaRedelivered] += Figure(result.RedeliveryCount)
		return err
	}
}

func expectKafkaProgress(load *kafkaload.Load) step {
	return func(r *run) error {
		r.logf("expect progress of every Kafka client")
		ctx, cancel := context.WithTimeout(r.ctx, kafkaProgressTimeout)
		defer cancel()
		return load.WaitForProgress(ctx)
	}
}

// measureKafkaRecovery first lets the fault take effect, so that earlier records do not count as progress.
func measureKafkaRecovery(load *kafkaload.Load) step {
	return func(r *run) error {
		start := time.Now()
		err := composeSteps(sleepFor(pause.onsetDelay), expectKafkaProgress(load))(r)
		r.result.Figures[figureKafkaRecovery] = max(r.result.Figures[figureKafkaRecovery], convertToMilliseconds(time.Since(start)))
		return err
	}
}
